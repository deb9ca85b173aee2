// Draws throughput, latency and rejections against time, with the events marked.

import { createElement, createText, getElement, updateUnlessSelected } from "./dom.js";
import { formatCompact, formatMillis, formatTime } from "./format.js";

const SERIES_NAMES = ["writes", "reads"];
const CHARTS = [
  { id: "throughput", title: "Rows a second", fields: ["rowsPerSecond"], format: formatCompact, createScale: createLinearScale },
  { id: "latency", title: "Latency, p99 (dotted: p50)", fields: ["p99Millis", "p50Millis"], format: formatMillis, createScale: createLogScale },
  { id: "rejections", title: "Rejected requests a second", fields: ["rejectionsPerSecond"], format: formatCompact, createScale: createLinearScale },
];

/** Returns the position of `millis` in the window, from 0 to 100. */
export const getTimePercent = ({ startMillis, endMillis }, millis) =>
  100 * (millis - startMillis) / (endMillis - startMillis);

/** Returns the position of a pointer event in `element`, with both coordinates from 0 to 1. */
export function getPointerPosition({ clientX, clientY }, element) {
  const { left, top, width, height } = element.getBoundingClientRect();
  return { x: (clientX - left) / width, y: (clientY - top) / height };
}

export const getTimeAt = ({ startMillis, endMillis }, { x }) => startMillis + x * (endMillis - startMillis);

export const createTimeAxis = (history) => createElement("div", { class: "time-axis" },
  ...[0, 0.25, 0.5, 0.75, 1].map((x) => createText("", formatTime(getTimeAt(history, { x })).slice(0, 5))));

export const createEventMarks = (history) => history.events.map((event) => createElement("i", {
  class: `mark ${event.kind}`,
  title: `${formatTime(event.startMillis)}: ${event.description}`,
  style: {
    left: `${getTimePercent(history, event.startMillis)}%`,
    right: `${Math.max(0, 100 - getTimePercent(history, event.endMillis))}%`,
  },
}));

function createLinearScale(maxValue) {
  const power = 10 ** Math.floor(Math.log10(maxValue));
  const top = power * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * power >= maxValue);
  return { ticks: [top, top / 2, 0], getFraction: (value) => value / top };
}

/** Starts at 0.1, with one tick per decade. */
function createLogScale(maxValue) {
  const decadeCount = Math.ceil(Math.log10(maxValue)) + 1;
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, index) => 10 ** (decadeCount - 1 - index)),
    getFraction: (value) => Math.max(0, Math.log10(value) + 1) / decadeCount,
  };
}

/** The line has a gap wherever an interval has no value. */
function createLine(history, scale, seriesName, field) {
  const points = history.points.filter((point) => point[seriesName][field] !== null);
  const commands = points.map((point, index) => {
    const x = getTimePercent(history, point.startMillis + history.intervalMillis / 2);
    const position = `${x.toFixed(2)} ${(100 - 100 * scale.getFraction(point[seriesName][field])).toFixed(2)}`;
    const isAdjacent = points[index - 1]?.startMillis === point.startMillis - history.intervalMillis;
    return isAdjacent ? `L${position}` : `M${position}h0`;
  });
  return createElement("path", { class: `${seriesName} ${field}`, d: commands.join("") });
}

function renderChart(chart, history) {
  const { id, title, fields, format, createScale, pointerMillis } = chart;
  const values = history.points.flatMap((point) => SERIES_NAMES.map((name) => point[name][fields[0]]));
  const scale = createScale(Math.max(1, ...values));
  const point = history.points.findLast(({ startMillis }) => startMillis <= (pointerMillis ?? Infinity));
  const formatValue = (rates) => {
    const value = rates?.[fields[0]];
    if (value == null) return "–";
    return fields[0] === "p99Millis" && rates.p99Unbounded ? `over ${Math.floor(value / 1000)} s` : format(value);
  };
  updateUnlessSelected(id,
    createElement("h3", {}, title),
    createElement("div", { class: "readout" },
      ...SERIES_NAMES.map((name) => createText(name, `${name} ${formatValue(point?.[name])}`)),
      createText("muted", point ? `at ${formatTime(point.startMillis)}` : "")),
    createElement("div", { class: "value-axis" }, ...scale.ticks.map((tick) => createText("", format(tick)))),
    createElement("div", { class: "plot", style: { "--row-count": scale.ticks.length - 1 } },
      createElement("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": title },
        ...fields.flatMap((field) => SERIES_NAMES.map((name) => createLine(history, scale, name, field)))),
      ...createEventMarks(history)),
    createTimeAxis(history));
  const element = getElement(id);
  element.onpointermove = element.onpointerleave = (event) => {
    chart.pointerMillis = event.type === "pointerleave"
      ? undefined : getTimeAt(history, getPointerPosition(event, element.querySelector(".plot")));
    renderChart(chart, history);
  };
}

export function renderCharts(history) {
  for (const chart of CHARTS) renderChart(chart, history);
}
