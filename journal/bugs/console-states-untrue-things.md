# The console omits events, and shows wrong rates, counts and latencies

An independent model tester compared the console in a browser with the faults that it had injected, and found six differences.

## Cause

| observation | cause |
| --- | --- |
| No event for a restart within a second | The old process's heartbeat had not expired |
| No event for processes that stopped while the coordinators had no quorum | Events came from updates of the registry, which need a quorum |
| 20,451 rows/s in the heat map after an outage of 45 s, at a load of 4,000 | All sampled keys of a report counted in the interval of its arrival |
| "No request took 100 ms or more" for a selected table, with no active master | A standby knew no table names, so the filter matched nothing, and it was hidden |
| "of 100" for a server with 719 regions, and an unrelated region for a split parent's id | The page counted a truncated list, and every search also matched as a row key |
| A p99 of 16,384 ms for a stall of 34 s | The unbounded bucket was shown as its lower bound |

## Fix

- Heartbeats carry the process's start time, and events come from the heartbeats, which one coordinator can supply. If none responds, an event says so.
- Sampled keys are divided among intervals as the totals are. A report of over 10 s leaves a gap.
- Each interval carries the names of its tables, and a standby shows the filter. An empty list says that nothing is *recorded*.
- The master pages the search results, and follows splits to their descendants. Text is a row key only if nothing else matches. The list of events says how many it omits.
- A p99 in the last bucket reads "over 16 s".

A local cluster at 4,000 rows/s then showed the restart, the gap, the slow requests, the outage's events and a parent's daughters.
It also showed one failure twice, because two masters had recorded it in adjacent intervals. `HistorySnapshot.listEvents` now lists it once.

## Cost, and what remains

Each master reads the coordinators' heartbeats twice a second instead of once. Several restarts between two reads are one event, and so are equal events
in one interval of a standby's copy. A master knows only the last 2,000 splits of its own term; for an older parent, the page says that it took the id as a row key.

## Tests

These failed before the fix: `NodeEventsTest`, `ClusterHistoryTest#leavesGapForReportThatSpansAnOutage` and `#dividesSampledKeysAmongTheIntervalsOfAReport`, and in headless Chromium
`ConsoleTest#filtersHistoryByTableWithoutActiveMaster`, `#pagesThroughAllRegionsOfAServer`, `#findsOnlyDescendantsOfASplitParent` and `#showsLatencyAboveTheLastBucketAsLowerBound`.
