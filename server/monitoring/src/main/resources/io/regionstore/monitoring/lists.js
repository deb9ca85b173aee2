// Renders the console's tables.

import { createElement, createKey, createLink, createText, getElement, updateChildren, updateUnlessSelected } from "./dom.js";
import {
  abbreviateKeys, formatBytes, formatCount, formatEnd, formatEnum, formatLink, formatMillis, formatRangeLink,
  formatSearchLink, formatSeconds, formatStart, formatTableLink, formatTime, getQuery,
} from "./format.js";

const PAGE_SIZE = 10;
const PROCESS_PAGE_SIZE = 20;
const HEALTHY_STATES = ["ONLINE", "LIVE", "COMMITTED", "RECOVERY"];
const FAILED_STATES = ["UNASSIGNED", "DOWN", "UNREACHABLE", "FULL", "DISK_FAILED", "ABORTED", "FAILURE"];
const PHASE_NAMES = ["queue", "execution", "storage", "log"];

function createBadge(state) {
  const severity = HEALTHY_STATES.includes(state) ? "good" : FAILED_STATES.includes(state) ? "bad" : "warning";
  return createText(`badge ${severity}`, formatEnum(state));
}

const defineColumn = (title, getCell, className) => ({ title, getCell, className });
const defineNumberColumn = (title, getCell) => defineColumn(title, getCell, "number");
const defineTotalsColumn = (title, field, format) =>
  defineNumberColumn(title, ({ totals }) => (totals ? format(totals[field]) : ""));
const defineKeyColumn = (title, field, format = (key) => key.text) => ({
  ...defineColumn(title, (row, abbreviations) => {
    const key = createKey(format(row[field]), abbreviations);
    return row[field].text ? createLink(formatSearchLink(row[field].text, row.table), key) : key;
  }),
  getKeyText: (row) => format(row[field]),
});

const TABLE_COLUMN = defineColumn("Table", (row) => row.table);
const SERVER_COLUMN = defineColumn("Server", (row) => row.server);
const REGION_COUNT_COLUMN = defineTotalsColumn("Regions", "regionCount", formatCount);
const SIZE_COLUMN = defineTotalsColumn("Size", "sizeBytes", formatBytes);
const LOAD_COLUMN = defineTotalsColumn("Rows/s", "rowsPerSecond", formatCount);
const DEBT_COLUMN = defineTotalsColumn("Reference debt", "referenceBytes", formatBytes);

const formatReplication = ({ isSource, state, lagSeconds }) =>
  `${isSource ? "source" : "replica"}, ${formatEnum(state)}${lagSeconds === null ? "" : `, lag ${lagSeconds.toFixed(1)} s`}`;
const TABLE_COLUMNS = [
  defineColumn("Name", (table) => createLink(formatTableLink(table.name), table.name)),
  REGION_COUNT_COLUMN, SIZE_COLUMN, LOAD_COLUMN, DEBT_COLUMN,
  defineColumn("Replication", (table) => table.replications.map(formatReplication).join("; ")),
];
const ifReachable = (format) => ({ fileServer }) =>
  (fileServer && fileServer.state !== "UNREACHABLE" ? format(fileServer) : "");
const PROCESS_COLUMNS = [
  defineColumn("Name", (process) => (process.totals ? createLink(formatSearchLink(process.name), process.name) : process.name)),
  defineColumn("Role", (process) => process.role),
  defineColumn("State", describeProcessState, "wrapped"),
  defineColumn("Address", (process) => process.address),
  defineColumn("Version", (process) => process.version && `${process.version} (level ${process.supportedFeatureLevel})`),
  REGION_COUNT_COLUMN, SIZE_COLUMN, LOAD_COLUMN,
  defineColumn("Failure domain", ifReachable((server) => server.failureDomain)),
  defineNumberColumn("Replicas", ifReachable((server) => formatCount(server.replicaCount))),
  defineNumberColumn("Free space", ifReachable((server) => formatBytes(server.freeBytes))),
];
const REGION_COLUMNS = [
  TABLE_COLUMN,
  defineColumn("Id", (region) => createLink(formatRangeLink(region.table, region), createText("key", region.id))),
  defineKeyColumn("Start key", "start", formatStart),
  defineKeyColumn("End key", "end", formatEnd),
  SERVER_COLUMN,
  defineColumn("State", (region) => createBadge(region.state)),
  SIZE_COLUMN, LOAD_COLUMN,
  defineTotalsColumn("Files", "fileCount", formatCount),
  defineTotalsColumn("References", "referenceCount", formatCount),
  DEBT_COLUMN,
];
const MATCH_COLUMNS = [defineColumn("Match", (match) => formatEnum(match.kind)), ...REGION_COLUMNS];
const SPLIT_COLUMNS = [
  defineColumn("Step", (split) => createBadge(split.step)),
  TABLE_COLUMN,
  defineKeyColumn("Split key", "key"),
  defineColumn("Lineage: ancestors › parent → daughters", createLineage),
  SERVER_COLUMN,
  defineNumberColumn("Stall", (split) => formatMillis(split.stallMillis)),
  defineNumberColumn("Duration", (split) => formatMillis(split.durationMillis)),
  defineNumberColumn("When", (split) => (split.ageSeconds ? `${formatSeconds(split.ageSeconds)} ago` : "now")),
];
const EVENT_COLUMNS = [
  defineColumn("Time", (event) => formatTime(event.startMillis)),
  defineColumn("Kind", (event) => createBadge(event.kind)),
  defineColumn("Event", (event) => event.description, "wrapped"),
];
const HOT_KEY_COLUMNS = [
  TABLE_COLUMN,
  defineKeyColumn("Key", "key"),
  defineNumberColumn("Reads", (key) => formatCount(key.readCount)),
  defineNumberColumn("Writes", (key) => formatCount(key.writeCount)),
];
const SLOW_REQUEST_COLUMNS = [
  defineColumn("Reported", (request) => formatTime(request.timeMillis)),
  defineColumn("Request", ({ kind, error }) =>
    createText("", `${formatEnum(kind)} `, error && createText("badge bad", formatEnum(error)))),
  defineColumn("Client", (request) => request.client),
  TABLE_COLUMN,
  defineKeyColumn("First key", "key", (key) => key.text || "(unbounded)"),
  SERVER_COLUMN,
  defineNumberColumn("Rows", (request) => formatCount(request.rowCount)),
  defineNumberColumn("Duration", (request) => formatMillis(request.durationMillis)),
  defineColumn("Where the time went", createPhaseBar),
];

function getProcessState({ state, draining, fileServer }) {
  if (draining && state !== "DOWN") return "DRAINING";
  return state === "LIVE" && fileServer && fileServer.state !== "SERVING" ? fileServer.state : state;
}

function describeProcessState(process) {
  const details = [
    process.downMillis !== null && `for ${formatSeconds(process.downMillis / 1000)}`,
    process.awaited && "the cluster waits for it",
    process.unreadyReason,
  ];
  return createText("", createBadge(getProcessState(process)), ` ${details.filter(Boolean).join("; ")}`);
}

function createLineage({ lineage, daughters }) {
  return createText("key",
    createText("muted", lineage.slice(0, -1).map((id) => `${id} › `).join("")),
    lineage.at(-1), daughters.length ? ` → ${daughters.join(" + ")}` : "");
}

function createPhaseBar(request) {
  const phases = PHASE_NAMES.map((name) => ({ name, millis: request[`${name}Millis`] }));
  phases.push({ name: "client", millis: phases.reduce((rest, { millis }) => rest - millis, request.durationMillis) });
  const descriptions = phases.filter(({ millis }) => millis >= 0.1)
    .sort((first, second) => second.millis - first.millis)
    .map(({ name, millis }) => `${name} ${formatMillis(millis)}`);
  return createElement("span", { class: "phase-label", title: descriptions.join(", ") },
    createText("phases", ...phases.map(({ name, millis }) => createElement("i", { class: name, style: { "flex-grow": millis } }))),
    descriptions.slice(0, 2).join(", "));
}

function selectPage(rows, parameter, pageSize = PAGE_SIZE) {
  const lastIndex = Math.ceil(rows.length / pageSize) - 1;
  const pageIndex = Math.max(0, Math.min(lastIndex, parseInt(getQuery().get(parameter)) || 0));
  const items = rows.slice(pageIndex * pageSize, (pageIndex + 1) * pageSize);
  return { items, pageIndex, totalCount: rows.length, parameter, pageSize };
}

function createPager({ items, pageIndex, totalCount = 0, parameter, pageSize = PAGE_SIZE }) {
  if (totalCount <= pageSize) return "";
  const endCount = pageIndex * pageSize + items.length;
  const createStep = (rel, label, index, isEnabled) =>
    createElement("a", { rel, href: isEnabled ? formatLink({ [parameter]: String(index) }) : null }, label);
  return createElement("nav", { class: "pager" },
    `${formatCount(pageIndex * pageSize + 1)}–${formatCount(endCount)} of ${formatCount(totalCount)}`,
    createStep("prev", "Previous", pageIndex - 1, pageIndex > 0),
    createStep("next", "Next", pageIndex + 1, endCount < totalCount));
}

/** `getRowId` identifies a row across updates, so that the focus follows it. */
function renderTable(id, columns, page, getRowId, emptyMessage) {
  const abbreviations = abbreviateKeys(columns.flatMap(({ getKeyText }) => (getKeyText ? page.items.map(getKeyText) : [])));
  const createRow = (rowId, tag, getCell) => createElement("tr", { "data-id": rowId },
    ...columns.map((column) => createElement(tag, { class: column.className }, getCell(column))));
  const content = page.items.length === 0
    ? createElement("p", { class: "muted" }, emptyMessage)
    : createElement("table", {},
      createElement("thead", {}, createRow(null, "th", (column) => column.title)),
      createElement("tbody", {}, ...page.items.map((row) =>
        createRow(getRowId(row), "td", (column) => column.getCell(row, abbreviations)))));
  updateUnlessSelected(id, createElement("div", { class: "list" }, content), createPager(page));
}

/** Renders links of which the one for `currentValue` is marked. `tabs` holds [value, label] pairs. */
export function renderTabs(id, tabs, currentValue, formatTabLink) {
  updateChildren(id, ...tabs.map(([value, label]) =>
    createElement("a", { href: formatTabLink(value), "aria-current": value === currentValue }, label)));
}

function renderProcesses(processes) {
  const isLive = (process) => getProcessState(process) === "LIVE";
  const groups = new Map([["all", processes], ...Map.groupBy(processes, (process) => process.role)]);
  const selectedRole = getQuery().get("role") ?? "all";
  renderTabs("roles", [...groups].map(([role, group]) => [role, createText("", `${role} `,
    createText(group.every(isLive) ? "good" : "bad", `${group.filter(isLive).length}/${group.length}`))]),
  selectedRole, (role) => formatLink({ role, processPage: "" }));
  const collator = new Intl.Collator("en", { numeric: true });
  const rows = (groups.get(selectedRole) ?? []).toSorted((first, second) => isLive(first) - isLive(second)
    || collator.compare(first.role, second.role) || collator.compare(first.name, second.name));
  renderTable("processes", PROCESS_COLUMNS, selectPage(rows, "processPage", PROCESS_PAGE_SIZE),
    (process) => process.name, "No process is known.");
}

export function renderLists({ processes, tables, topRegions, matches, unknownRegionId, splits, history }) {
  const search = getQuery().get("search");
  getElement("search-results").hidden = !search;
  getElement("close-search").href = formatSearchLink("");
  renderProcesses(processes);
  getElement("unknown-region-id").hidden = !unknownRegionId;
  renderTable("matches", MATCH_COLUMNS,
    { ...matches, items: matches.items.map(({ kind, region }) => ({ kind, ...region })), parameter: "matchPage" },
    (match) => match.kind + match.id, "No region matches.");
  renderTable("events", EVENT_COLUMNS, selectPage(history.events, "eventPage"),
    (event) => event.startMillis, "No failure or split storm is recorded in this period.");
  updateChildren("omitted-events", history.omittedEventCount ? `Older events that are not listed: ${formatCount(history.omittedEventCount)}` : "");
  renderTable("hot-keys", HOT_KEY_COLUMNS, { items: history.hotKeys },
    (key) => key.table + key.key.hex, "No hot key is recorded in this period.");
  renderTable("slow-requests", SLOW_REQUEST_COLUMNS, { ...history.slowRequests, parameter: "slowPage" },
    (request) => request.id, "None is recorded in this period. An active master records the five slowest of all tables per 10 s, from 100 ms.");
  renderTable("tables", TABLE_COLUMNS, selectPage(tables, "tablePage"),
    (table) => table.name, "No tables. Create one with: regionstore table create");
  renderTable("splits", SPLIT_COLUMNS, { ...splits, parameter: "splitPage" },
    (split) => split.lineage.at(-1), getQuery().get("table")
      ? "No region has split in this table, among the splits that are recorded."
      : "No region has split since this master took over, or in the recorded hour.");
  renderTable("regions", REGION_COLUMNS, { items: topRegions }, (region) => region.id, "No regions.");
}
