// Polls console.json and renders it. Keys and names enter the page only as text nodes.
// The URL fragment holds the query, so every view has a link and the back button zooms out.

const POLL_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 8000;
const STUCK_SPLIT_MILLIS = 30000;
const HEALTHY_STATES = ["ONLINE", "SERVING", "COMMITTED"];
const FAILED_STATES = ["UNASSIGNED", "UNREACHABLE", "FULL", "DISK_FAILED", "ABORTED"];

const getElement = (id) => document.getElementById(id);
const getQuery = () => new URLSearchParams(location.hash.slice(1));
const formatLink = (parameters) =>
  "#" + new URLSearchParams({ order: getElement("order").value, ...parameters });
const formatCount = (count) => Math.round(count).toLocaleString("en-US");
const formatMillis = (millis) =>
  millis < 1000 ? `${millis.toFixed(1)} ms` : `${(millis / 1000).toFixed(1)} s`;
const formatAge = (seconds) =>
  seconds < 120 ? `${seconds} s ago` : `${formatCount(seconds / 60)} min ago`;
const formatStart = (key) => key.text || "(start)";
const formatEnd = (key) => key.text || "(end)";

function formatBytes(bytes) {
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent];
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

const createText = (className, text) => createElement("span", { className }, text);
const createKey = (text) => createElement("bdi", { className: "key", title: text }, text);

function createBadge(state) {
  const severity = HEALTHY_STATES.includes(state) ? "good"
    : FAILED_STATES.includes(state) ? "bad" : "warning";
  return createText(`badge ${severity}`, state.toLowerCase().replaceAll("_", " "));
}

const defineColumn = (title, getCell) => ({ title, getCell, className: "" });
const defineNumberColumn = (title, getCell) => ({ title, getCell, className: "number" });

const REGION_COUNT_COLUMN = defineNumberColumn("Regions", (row) => formatCount(row.totals.regionCount));
const SIZE_COLUMN = defineNumberColumn("Size", (row) => formatBytes(row.totals.sizeBytes));
const LOAD_COLUMN = defineNumberColumn("Rows/s", (row) => formatCount(row.totals.operationsPerSecond));
const DEBT_COLUMN = defineNumberColumn("Reference debt", (row) => formatBytes(row.totals.referenceBytes));

const TABLE_COLUMNS = [
  defineColumn("Name", (table) => createElement("a", { href: formatLink({ table: table.name }) }, table.name)),
  REGION_COUNT_COLUMN, SIZE_COLUMN, LOAD_COLUMN, DEBT_COLUMN,
];
const SERVER_COLUMNS = [
  defineColumn("Name", (server) => createElement("span", { title: server.address }, server.name)),
  defineColumn("State", (server) => createBadge(server.draining ? "DRAINING" : "SERVING")),
  REGION_COUNT_COLUMN, SIZE_COLUMN, LOAD_COLUMN,
];
const REGION_COLUMNS = [
  defineColumn("Id", (region) => createKey(region.id)),
  defineColumn("Start key", (region) => createKey(formatStart(region.start))),
  defineColumn("End key", (region) => createKey(formatEnd(region.end))),
  defineColumn("Server", (region) => region.server),
  defineColumn("State", (region) => createBadge(region.state)),
  SIZE_COLUMN, LOAD_COLUMN,
  defineNumberColumn("Files", (region) => formatCount(region.totals.fileCount)),
  defineNumberColumn("References", (region) => formatCount(region.totals.referenceCount)),
  DEBT_COLUMN,
];
const SPLIT_COLUMNS = [
  defineColumn("Step", (split) => createBadge(split.step)),
  defineColumn("Table", (split) => split.table),
  defineColumn("Split key", (split) => createKey(split.key.text)),
  defineColumn("Lineage: ancestors › parent → daughters", createLineage),
  defineColumn("Server", (split) => split.server),
  defineNumberColumn("Stall", (split) => formatMillis(split.stallMillis)),
  defineNumberColumn("Duration", (split) => formatMillis(split.durationMillis)),
  defineNumberColumn("When", (split) => (split.ageSeconds ? formatAge(split.ageSeconds) : "now")),
];
const ifReachable = (format) => (server) => (server.state === "UNREACHABLE" ? "" : format(server));
const FILE_SERVER_COLUMNS = [
  defineColumn("Name", (server) => server.name),
  defineColumn("State", (server) => createBadge(server.state)),
  defineColumn("Address", (server) => server.address),
  defineColumn("Failure domain", (server) => server.failureDomain),
  defineNumberColumn("Replicas", ifReachable((server) => formatCount(server.replicaCount))),
  defineNumberColumn("Free space", ifReachable((server) => formatBytes(server.freeBytes))),
];

function createLineage({ lineage, daughters }) {
  return createElement("span", { className: "lineage" },
    createText("muted", lineage.slice(0, -1).map((id) => `${id} › `).join("")),
    lineage.at(-1), daughters.length ? ` → ${daughters.join(" + ")}` : "");
}

function renderTable(id, columns, rows, emptyMessage) {
  const createRow = (tag, getCell) => createElement("tr", {},
    ...columns.map((column) => createElement(tag, { className: column.className }, getCell(column))));
  getElement(id).replaceChildren(rows.length === 0
    ? createElement("p", { className: "muted" }, emptyMessage)
    : createElement("table", {},
      createElement("thead", {}, createRow("th", (column) => column.title)),
      createElement("tbody", {}, ...rows.map((row) => createRow("td", (column) => column.getCell(row))))));
}

function describeFileHealth(health) {
  if (!health) return createText("warning", "no survey is available");
  if (health.unavailableCount) return createText("bad", `${formatCount(health.unavailableCount)} unavailable`);
  return health.underReplicatedCount
    ? createText("warning", `${formatCount(health.underReplicatedCount)} under-replicated`)
    : createText("good", "fully replicated");
}

function renderSummary({ totals, servers, fileHealth, garbageCount, oldestSplitMillis }) {
  const cards = [
    ["Regions", formatCount(totals.regionCount), totals.unservedCount
      ? createText("bad", `${formatCount(totals.unservedCount)} not served`)
      : createText("good", "all served")],
    ["Rows a second", formatCount(totals.operationsPerSecond), `on ${servers.length} region servers`],
    ["Data", formatBytes(totals.sizeBytes), `${formatCount(garbageCount)} garbage files`],
    ["Splitting", formatCount(totals.splittingCount), oldestSplitMillis > STUCK_SPLIT_MILLIS
      ? createText("bad", `one is stuck for ${formatMillis(oldestSplitMillis)}`)
      : createText("good", "none stuck")],
    ["Reference debt", formatBytes(totals.referenceBytes), `${formatCount(totals.referenceCount)} references`],
    ["Files", fileHealth ? formatCount(fileHealth.fileCount) : "?", describeFileHealth(fileHealth)],
  ];
  getElement("summary").replaceChildren(...cards.map(([title, value, detail]) =>
    createElement("div", {},
      createElement("dt", {}, title),
      createElement("dd", { className: "value" }, value),
      createElement("dd", { className: "muted" }, detail))));
}

const describeTotals = (totals) =>
  `${formatCount(totals.regionCount)} region${totals.regionCount === 1 ? "" : "s"}, ` +
  `${formatBytes(totals.sizeBytes)}, ${formatCount(totals.operationsPerSecond)} rows/s`;

function renderMap(range) {
  const map = getElement("map");
  const groups = range?.groups ?? [];
  map.parentElement.hidden = groups.length === 0;
  if (groups.length === 0) return;
  const getMean = ({ totals }, field) => totals[field] / totals.regionCount;
  const getMaxMean = (field) => Math.max(1, ...groups.map((group) => getMean(group, field)));
  const maxSize = getMaxMean("sizeBytes");
  const maxLoad = getMaxMean("operationsPerSecond");
  // The bars are reused, so that an update keeps the focus and does not interrupt a click.
  while (map.children.length > groups.length) map.lastChild.remove();
  while (map.children.length < groups.length) map.append(createElement("a", {}, createElement("i", {})));
  groups.forEach((group, index) => {
    const { start, end, totals } = group;
    const bar = map.children[index];
    bar.href = formatLink({ table: range.table, start: start.hex, end: end.hex });
    bar.title = `${formatStart(start)} to ${formatEnd(end)}: ${describeTotals(totals)}`;
    bar.className = totals.unservedCount ? "unserved" : totals.splittingCount ? "splitting" : "";
    bar.style.setProperty("--size", `${100 * getMean(group, "sizeBytes") / maxSize}%`);
    // Squared, so that the busiest regions stand out.
    bar.style.setProperty("--load", `${100 * (getMean(group, "operationsPerSecond") / maxLoad) ** 2}%`);
  });
  const [start, end] = [groups[0].start, groups.at(-1).end];
  getElement("map-title").textContent = `Key ranges of ${range.table}`;
  getElement("map-start").textContent = formatStart(start);
  getElement("map-end").textContent = formatEnd(end);
  getElement("map-detail").textContent = `${describeTotals(range.totals)}. Select a bar to zoom in.`;
  getElement("max-load").textContent = `${formatCount(maxLoad)} rows/s`;
  Object.assign(getElement("zoom-out"), { hidden: !start.hex && !end.hex, href: formatLink({ table: range.table }) });
}

function renderNotice(...children) {
  getElement("notice").hidden = children.length === 0;
  getElement("notice").replaceChildren(...children);
}

function renderStandby({ masterName, activeConsole }) {
  getElement("master").textContent = `${masterName}, standby`;
  renderNotice(`${masterName} is a standby, and waits for an active master.`);
  if (activeConsole && activeConsole !== location.host) location.replace(`//${activeConsole}/${location.hash}`);
}

function renderCluster(view) {
  const tableName = getQuery().get("table");
  renderNotice(...(tableName && !view.range ? [`The table ${tableName} does not exist.`] : []));
  getElement("master").textContent = `${view.masterName}, active in term ${view.term}`;
  renderSummary(view);
  renderMap(view.range);
  renderTable("tables", TABLE_COLUMNS, view.tables, "No tables. Create one with: regionstore table create");
  renderTable("servers", SERVER_COLUMNS, view.servers, "No region server is alive.");
  renderTable("splits", SPLIT_COLUMNS, view.splits, "No region has split since this master took over.");
  renderTable("regions", REGION_COLUMNS, view.range?.regions ?? [], "No regions.");
  renderTable("file-servers", FILE_SERVER_COLUMNS, view.fileServers, "No file server has registered.");
}

async function fetchView() {
  const response = await fetch(`console.json?${getQuery()}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

async function refreshPage() {
  const requestedHash = location.hash;
  try {
    const view = await fetchView();
    if (requestedHash !== location.hash) return;
    getElement("order").value = getQuery().get("order") ?? "load";
    document.querySelector("main").hidden = Boolean(view.standby);
    (view.standby ? renderStandby : renderCluster)(view);
  } catch (error) {
    renderNotice(`The update failed, so this page is out of date: ${error.message}`);
  }
}

let isPaused = false;
getElement("pause").addEventListener("click", ({ target }) => {
  isPaused = !isPaused;
  target.ariaPressed = isPaused;
  target.textContent = isPaused ? "Resume updates" : "Pause updates";
});
getElement("order").addEventListener("change", ({ target }) => {
  location.hash = formatLink({ ...Object.fromEntries(getQuery()), order: target.value });
});
addEventListener("hashchange", refreshPage);

for (;;) {
  if (!isPaused && !document.hidden) await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
}
