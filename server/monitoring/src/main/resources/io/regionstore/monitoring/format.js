// Formats numbers, times, keys and links. The URL fragment holds the query, so every view has a link.

const MAX_WHOLE_KEY_LENGTH = 40;
const KEY_EDGE_LENGTH = 4;
const KEY_CONTEXT_LENGTH = 8;

export const getQuery = () => new URLSearchParams(location.hash.slice(1));

/** Returns the link to the current view with `changes`. An empty value removes a parameter. */
export const formatLink = (changes) => "#" + new URLSearchParams(
  Object.entries({ ...Object.fromEntries(getQuery()), ...changes }).filter(([, value]) => value));
export const formatTableLink = (table) => formatLink({ table, start: "", end: "", splitPage: "", slowPage: "" });
/** With `keyTable`, `search` is a row key of that table, whatever else it matches. */
export const formatSearchLink = (search, keyTable = "") => formatLink({ search, keyTable, matchPage: "" });
export const formatRangeLink = (table, { start, end }) => formatLink({ table, start: start.hex, end: end.hex });

export const formatCount = (count) => Math.round(count).toLocaleString("en-US");
export const formatCompact = (value) =>
  value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });
export const formatMillis = (millis) =>
  millis < 1000 ? `${formatCompact(millis)} ms` : `${formatCompact(millis / 1000)} s`;
export const formatTime = (millis) => new Date(millis).toLocaleTimeString("en-GB");
export const formatEnum = (name) => name.toLowerCase().replaceAll("_", " ");
export const formatStart = (key) => key.text || "(start)";
export const formatEnd = (key) => key.text || "(end)";

export function formatSeconds(seconds) {
  const [unit, size] = [["d", 86400], ["h", 3600], ["min", 60]].find(([, size]) => seconds >= 2 * size) ?? ["s", 1];
  return `${formatCount(seconds / size)} ${unit}`;
}

export function formatBytes(bytes) {
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent];
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

/**
 * Returns a map from each of `texts` to an abbreviation. A long key keeps its two ends, and the
 * characters around its first difference from each other key, so that the keys stay distinct.
 */
export function abbreviateKeys(texts) {
  const keys = [...new Set(texts)];
  return new Map(keys.map((key) => {
    if (key.length <= MAX_WHOLE_KEY_LENGTH) return [key, key];
    const codeUnits = key.split("");
    const differences = keys.filter((other) => other !== key && other[0] === key[0])
      .map((other) => codeUnits.findIndex((codeUnit, index) => codeUnit !== other[index]));
    let wasKept = true;
    // An escape is kept or omitted as a whole.
    return [key, key.replace(/\\x[0-9a-f]{2}|./gsu, (character, index) => {
      const isKept = index < KEY_EDGE_LENGTH || index >= key.length - KEY_EDGE_LENGTH
        || (differences.length ? differences : [2 * KEY_EDGE_LENGTH, key.length])
          .some((difference) => Math.abs(index - difference) < KEY_CONTEXT_LENGTH);
      const replacement = isKept ? character : wasKept ? "…" : "";
      wasKept = isKept;
      return replacement;
    })];
  }));
}
