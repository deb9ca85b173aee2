// Draws the selected key range: its regions now, and its load against time.

import { createEventMarks, createTimeAxis, getPointerPosition, getTimeAt, getTimePercent } from "./charts.js";
import { createElement, createKey, getElement, updateChildren, updateUnlessSelected } from "./dom.js";
import {
  abbreviateKeys, formatBytes, formatCount, formatEnd, formatRangeLink, formatStart, formatTableLink, formatTime,
} from "./format.js";

const MAX_KEY_LABEL_COUNT = 8;

const describeTotals = (totals) =>
  `${formatCount(totals.regionCount)} region${totals.regionCount === 1 ? "" : "s"}, ` +
  `${formatBytes(totals.sizeBytes)}, ${formatCount(totals.rowsPerSecond)} rows/s`;
const describeRange = ({ start, end }) => `${formatStart(start)} to ${formatEnd(end)}`;

function renderRegionMap({ table, totals, groups }) {
  const getMean = (group, field) => group.totals[field] / group.totals.regionCount;
  const getMaxMean = (field) => Math.max(1, ...groups.map((group) => getMean(group, field)));
  const maxSize = getMaxMean("sizeBytes");
  const maxLoad = getMaxMean("rowsPerSecond");
  updateChildren("map", ...groups.map((group) => createElement("a", {
    href: formatRangeLink(table, group),
    title: `${describeRange(group)}: ${describeTotals(group.totals)}`,
    class: group.totals.unservedCount ? "unserved" : group.totals.splittingCount ? "splitting" : "",
    style: {
      "--size": `${100 * getMean(group, "sizeBytes") / maxSize}%`,
      // Squared, so that the busiest regions stand out.
      "--load": `${100 * (getMean(group, "rowsPerSecond") / maxLoad) ** 2}%`,
    },
  }, createElement("i", {}))));
  const bounds = [formatStart(groups[0].start), formatEnd(groups.at(-1).end)];
  const abbreviations = abbreviateKeys(bounds);
  updateUnlessSelected("map-detail", createKey(bounds[0], abbreviations),
    createElement("span", {}, `${describeTotals(totals)}. Select a bar or a band to zoom in.`),
    createKey(bounds[1], abbreviations));
  updateChildren("max-load", `${formatCount(maxLoad)} rows/s`);
}

/** Interpolates as the legend's gradient in console.css does. */
const getHeatColor = (fraction) => `oklch(${0.2 + 0.72 * fraction} ${0.09 + 0.1 * fraction} ${270 + 190 * fraction})`;

function renderHeatMap({ table, heatMap: { bands, columns, columnMillis } }, history) {
  const canvas = getElement("heat-canvas");
  canvas.height = bands.length;
  const context = canvas.getContext("2d");
  const maxRate = Math.max(1, ...columns.flatMap((column) => column.rowsPerSecond));
  const getX = (millis) => Math.round(canvas.width * getTimePercent(history, millis) / 100);
  for (const { startMillis, rowsPerSecond } of columns) {
    rowsPerSecond.forEach((rate, bandIndex) => {
      // The square root keeps ordinary load visible beside one very hot range.
      context.fillStyle = getHeatColor(Math.sqrt(rate / maxRate));
      context.fillRect(getX(startMillis), bandIndex, getX(startMillis + columnMillis) - getX(startMillis), 1);
    });
  }
  const labeledBands = bands.filter((_, index) => index % Math.ceil(bands.length / MAX_KEY_LABEL_COUNT) === 0);
  const abbreviations = abbreviateKeys(labeledBands.map((band) => formatStart(band.start)));
  updateUnlessSelected("heat-keys", ...labeledBands.map((band) =>
    createElement("div", { style: { top: `${100 * bands.indexOf(band) / bands.length}%` } },
      createKey(formatStart(band.start), abbreviations))));
  updateChildren("heat-marks", ...createEventMarks(history));
  updateChildren("heat-times", createTimeAxis(history));
  updateChildren("max-heat", `${formatCount(maxRate)} rows/s`);

  const getBand = (event) =>
    bands[Math.min(bands.length - 1, Math.max(0, Math.floor(getPointerPosition(event, canvas).y * bands.length)))];
  canvas.onclick = (event) => { location.hash = formatRangeLink(table, getBand(event)); };
  canvas.onpointermove = (event) => {
    const band = getBand(event);
    const millis = getTimeAt(history, getPointerPosition(event, canvas));
    const column = columns.find(({ startMillis }) => millis >= startMillis && millis < startMillis + columnMillis);
    canvas.title = describeRange(band) + (column
      ? `: about ${formatCount(column.rowsPerSecond[bands.indexOf(band)])} rows/s at ${formatTime(column.startMillis)}` : "");
  };
}

export function renderMaps(range, history) {
  getElement("maps").hidden = !range?.groups.length;
  if (!range?.groups.length) return;
  updateChildren("map-title", `Key ranges of ${range.table}`);
  Object.assign(getElement("zoom-out"), {
    hidden: !range.groups[0].start.hex && !range.groups.at(-1).end.hex,
    href: formatTableLink(range.table),
  });
  renderRegionMap(range);
  renderHeatMap(range, history);
}
