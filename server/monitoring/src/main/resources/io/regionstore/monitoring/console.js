// Polls console.json, renders it, and goes to another master if this one is down or a standby.

import { renderCharts } from "./charts.js";
import { createElement, createLink, createText, getElement, updateChildren, updateUnlessSelected } from "./dom.js";
import { formatBytes, formatCount, formatEnum, formatLink, formatSearchLink, formatSeconds, formatTableLink, getQuery } from "./format.js";
import { renderLists, renderTabs } from "./lists.js";
import { renderMaps } from "./maps.js";

const POLL_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 8000;
const PROBE_TIMEOUT_MILLIS = 2000;
const MIN_DAYS_UNTIL_FULL = 14;
const MAX_FRESH_AGE_MILLIS = 7000;
const SEVERITIES = { HEALTHY: "good", DEGRADED: "warning", UNAVAILABLE: "bad" };
const WINDOW_TABS = [["10", "10 min"], ["30", "30 min"], ["60", "1 hour"]];

let lastView;
let lastViewMillis;
let lastFailure;
let requestCount = 0;
let isPaused = false;

class InvalidQueryError extends Error {}

function describeFileHealth(health) {
  if (!health) return createText("warning", "replicas not checked");
  if (health.unavailableCount) return createText("bad", `${formatCount(health.unavailableCount)} unavailable`);
  return health.underReplicatedCount
    ? createText("warning", `${formatCount(health.underReplicatedCount)} under-replicated`)
    : "fully replicated";
}

function describeRedundancy(health) {
  if (!health?.logicalBytes) return "";
  const ratio = (health.diskBytes / health.logicalBytes).toFixed(1);
  return `${ratio}× the files, ${formatCount(health.erasureCodedCount)} erasure-coded`;
}

function describeForecast(health) {
  if (!health?.hasForecast) return ["?", "unknown in a master's first hour"];
  if (typeof health.daysUntilFull !== "number") return ["–", "free space is not falling"];
  const days = health.daysUntilFull;
  return [`${days < 10 ? days.toFixed(1) : formatCount(Math.floor(days))} days`,
    createText(days < MIN_DAYS_UNTIL_FULL ? "warning" : "muted", "at the rate of the last 1 to 24 hours")];
}

function renderSummary({ totals, processes, fileHealth, garbageCount }) {
  const downCount = processes.filter((process) => process.state === "DOWN").length;
  const cards = [
    ["Processes", formatCount(processes.length), downCount ? createText("bad", `${downCount} down`) : "none down"],
    ["Regions", formatCount(totals.regionCount), totals.unservedCount
      ? createText("bad", `${formatCount(totals.unservedCount)} not served`)
      : `all assigned, ${formatCount(totals.splittingCount)} splitting`],
    ["Rows a second", formatCount(totals.rowsPerSecond), "read or written"],
    ["Data", formatBytes(totals.sizeBytes), `${formatCount(garbageCount)} garbage files`],
    ["Reference debt", formatBytes(totals.referenceBytes), `${formatCount(totals.referenceCount)} references`],
    ["Files", fileHealth ? formatCount(fileHealth.fileCount) : "?", describeFileHealth(fileHealth)],
    ["On disk", fileHealth ? formatBytes(fileHealth.diskBytes) : "?", describeRedundancy(fileHealth)],
    ["Disks full in", ...describeForecast(fileHealth)],
  ];
  const scope = getQuery().get("table") ? " (cluster)" : "";
  updateUnlessSelected("summary", ...cards.map(([title, value, detail]) =>
    createElement("div", {},
      createElement("dt", {}, title + scope),
      createElement("dd", { class: "value" }, value),
      createElement("dd", { class: "muted" }, detail))));
}

/** An old verdict is never shown as current: stale data replaces it. */
function renderVerdict() {
  if (!lastView && !lastFailure) return;
  const ageMillis = Date.now() - lastViewMillis;
  const isStale = Boolean(lastFailure) || ageMillis > MAX_FRESH_AGE_MILLIS;
  const title = isStale ? "out of date" : formatEnum(lastView.health.level);
  const causes = !isStale ? lastView.health.causes : [
    lastView && `the data below is ${formatSeconds(ageMillis / 1000)} old`,
    isPaused && "updates are paused",
    lastFailure && `the update failed (${lastFailure.message}). Looking for a master that responds`,
  ].filter(Boolean).map((description) => ({ description }));
  document.title = `regionstore: ${title}`;
  document.body.classList.toggle("stale", isStale);
  Object.assign(getElement("health"), { hidden: false, className: isStale ? "muted" : SEVERITIES[lastView.health.level] });
  updateChildren("health", createElement("strong", {}, title), createElement("ul", {},
    ...(causes.length ? causes : [{ description: "every process is live, and every region is served" }])
      .map(({ level, description }) => createElement("li", { class: level }, description))));
}

function renderNotice(message) {
  getElement("notice").hidden = !message;
  updateChildren("notice", createElement("bdi", {}, message ?? ""), " ", createLink("#", "Show the overview"));
}

function renderControls({ tables, standby, history }) {
  const query = getQuery();
  renderTabs("windows", WINDOW_TABS, query.get("minutes") ?? "60", (minutes) => formatLink({ minutes }));
  renderTabs("slow-orders", [["0", "Newest"], ["1", "Slowest"]], query.get("slowest") ?? "0",
    (slowest) => formatLink({ slowest, slowPage: "" }));
  renderTabs("orders", [["load", "Load"], ["size", "Size"], ["references", "Reference debt"]],
    query.get("order") ?? "load", (order) => formatLink({ order }));
  const tableName = query.get("table") ?? "";
  const knownNames = standby
    ? [...history.hotKeys, ...history.slowRequests.items].map((entry) => entry.table).sort()
    : tables.map((table) => table.name);
  updateChildren("table", ...[...new Set(["", ...knownNames, tableName])].map((name) =>
    createElement("option", { value: name, "data-id": name }, name || "All tables")));
  if (getElement("table").value !== tableName) getElement("table").value = tableName;
}

function renderView(view) {
  const tableName = getQuery().get("table");
  renderNotice(tableName && !view.range && !view.standby ? `The table ${tableName} does not exist.` : null);
  document.querySelector("main").hidden = false;
  document.body.classList.toggle("standby", view.standby);
  updateChildren("master", `${view.masterName}, ${view.standby ? "standby" : `active in term ${view.term}`}`);
  renderControls(view);
  renderSummary(view);
  renderCharts(view.history);
  renderMaps(view.range, view.history);
  renderLists(view);
}

/** Opens the console of the first of these masters that responds. Its port follows the RPC port. */
async function goToMaster(addresses) {
  const probes = addresses.map(async (address) => {
    const origin = `//${address.replace(/\d+$/, (port) => Number(port) + 1)}`;
    await fetch(`${origin}/health/live`, { mode: "no-cors", signal: AbortSignal.timeout(PROBE_TIMEOUT_MILLIS) });
    return origin;
  });
  const origin = await Promise.any(probes).catch(() => null);
  if (origin) location.replace(`${origin}/${location.hash}`);
}

async function fetchView() {
  const response = await fetch(`console.json?${getQuery()}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
  if (response.ok) return response.json();
  const message = (await response.text()).trim();
  throw response.status === 400 ? new InvalidQueryError(message) : new Error(message);
}

async function refreshPage() {
  const requestNumber = ++requestCount;
  const { view, failure } = await fetchView().then((view) => ({ view }), (failure) => ({ failure }));
  if (requestNumber !== requestCount) return;
  if (failure instanceof InvalidQueryError) {
    renderNotice(`This link has an ${failure.message}.`);
    return;
  }
  lastFailure = failure;
  if (view) {
    [lastView, lastViewMillis] = [view, Date.now()];
    renderView(view);
  }
  renderVerdict();
}

/** Returns the addresses of the masters that may have a more current view than this one. */
function listOtherMasters() {
  if (!lastView) return [];
  if (!lastFailure) return lastView.standby && lastView.activeMaster ? [lastView.activeMaster] : [];
  return lastView.processes
    .filter(({ role, name, address }) => role === "master" && name !== lastView.masterName && address)
    .map((process) => process.address);
}

const searchInput = getElement("search-text");
searchInput.value = getQuery().get("search") ?? "";
searchInput.addEventListener("keydown", ({ key }) => {
  if (key === "Enter") location.hash = formatSearchLink(searchInput.value);
});
getElement("table").addEventListener("change", ({ target }) => { location.hash = formatTableLink(target.value); });
getElement("pause").addEventListener("click", ({ target }) => {
  isPaused = !isPaused;
  target.ariaPressed = isPaused;
  target.textContent = isPaused ? "Resume updates" : "Pause updates";
});
addEventListener("hashchange", async ({ oldURL }) => {
  const search = getQuery().get("search");
  const isNewSearch = search !== new URLSearchParams(new URL(oldURL).hash.slice(1)).get("search");
  if (isNewSearch) searchInput.value = search ?? "";
  await refreshPage();
  if (isNewSearch) scrollTo(0, 0);
});
setInterval(renderVerdict, 1000);

for (;;) {
  if (!isPaused && !document.hidden) {
    await refreshPage();
    await goToMaster(listOtherMasters());
  }
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
}
