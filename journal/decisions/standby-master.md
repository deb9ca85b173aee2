# A standby that follows the metadata log

## Problem

A lost machine with the active master stalled its ranges for [2.8 to 9.9 s](../measurements/failover-measurement.md). The successor fenced its predecessor, replayed the metadata log, scanned the table,
built the cluster map, and only then fenced the region server of that machine. The scan and the map took 3.6 s at 85,000 regions.

## Options

| option | outcome |
| --- | --- |
| The standby reads the unsealed segments and the table's files | Not built. One replica's tail may be unacknowledged, so it needs the writer's durable position anyway, and compactions delete files under its first load |
| The standby scans the table through the client API, and then replays from an earlier LSN | Not built. The scan is no snapshot, and the indexes cannot hold a parent beside its lower daughter |
| **The active master sends its rows, and then its durable entries** | Chosen. The rows are immutable and the entries already encoded. The standby needs no file until the takeover |
| Commits go to the new log before the metadata region is open | Not built. They would be logged again for the memtable, and a crash between two of those would replay an old row after a newer one |

The last row is why a takeover still replays up to 16 MiB into the metadata region's memtable: 24 ms for 0.7 MB, and 324 ms for 15 MB.

## Why it is safe

The copy only replaces the scan, so it must equal the scan's result. Each rule has a patch `standby-*` in `testing/mutants`.

- Only durable entries are sent, and a seal keeps all of those. The first rows are captured between two group commits, so they are the state at one LSN.
- The final catch-up follows the fence and the CAS on the root record. It reads the followed log and every later redo point's.
- The sealed log must have the copy's last entry. That covers a truncation, and also a log that has lost acknowledged entries by an operator's declaration. Otherwise the term scans.
- A repeated request gets the same response, and the active master numbers the sessions. With an id from the standby, a delayed first request could have joined two snapshots.

Two of the five mutants survived their first tests. A new term flushes at once, which removed the followed log from the redo points, so that test only ever scanned.
The other dropped random responses, and now drops one that has a commit.

## The rest of the chain

| found | change |
| --- | --- |
| The dead server was fenced after the activation | `EarlyRecovery` fences it and prepares its followers from the claim on |
| The first clock vote waited for every voter, so with a lost machine the map waited 100 ms for the second | A vote every 15 ms, once most stored boot clocks have responded |
| A standby that had read the previous term's record lost its claim, and watched the failed leader a second time. A cluster restart's log showed such a standby | It takes the term from the feed |
| Commits and registrations backed off for up to 200 ms during an activation | They wait for it |
| After a restart, old incarnations were found dead 60 to 200 ms after their successors registered | A registration triggers a heartbeat |
| A new term listed the whole catalog at once | Repair starts after 2 s |

These were measured only together.

## Measurements

`machine-pause+leaders` at 168,000 rows/s, alternating with `7cceb033` on an otherwise idle machine with 32 cores, with `--warmup 35s --baseline 4s --duration 5s --recovery 2s --clients 8`.
No operation failed, no read or audit had a violation, and at most 0.12 CPU seconds were stolen.

| ms | `7cceb033` | `2914cb99` |
| --- | --- | --- |
| Longest stall | 4,145; 2,999; 4,063 | 933; 720; **1,139** |
| Claim to active | 455; 295; 249 | 162; 158; 271 |
| Active to the takeover's commit | 133; 102; 179 | 25; 21; 34 |

Only the last two rows are this work's, about 250 ms. The rest of the gain belongs to faster detection, the coordinators' election and the log followers.
That machine lacked `nft`. One later run each on a busy machine, with 50,000 vehicles, stalled for 1,008 ms in `power-loss+leaders` and 874 ms in `partition+leaders`.

About 145 ms still pass between the claim and the open metadata region. They are sequential calls to the coordinators and syncs on file servers, on busy CPUs.
Untried: a log that the standby creates in advance, and one root write for both the takeover and the open.

In one restart of all processes, before the last two changes and without an ahead-of-time cache, the master claimed its term 0.4 s after the coordinators ran. It then waited 0.9 s for the
file servers to start, was active 1.0 s later, and had assigned all regions after 1.15 s more. That was not measured again here.
