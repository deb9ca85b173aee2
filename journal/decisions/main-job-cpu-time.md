# The second attempt to halve a row's CPU time

## Problem

After the [throughput mode](throughput-mode.md), a row at 280,000 rows/s still took 0.90 to 0.96 of 0.3.0's server CPU time. The target is half.
**It is missed again: the ratio is 0.88,** and 0.84 at 480,000 rows/s ([the series](../../docs/performance.md#the-main-job)). Followers, which 0.3.0 lacks, are included.
With one cluster on the machine, the p99 was 41 to 43 ms, so the seconds of latency in the earlier series most likely came from its overloaded neighbour.

## Profiles

Each column is **one run** at 280,000 rows/s with 50,000 vehicles, 40 to 60 s into the load, without the ahead-of-time cache. The machine's other cores were saturated, and equal code varies by a tenth there.
The second also has the first [template codec](template-codec.md), before its correction for the log, and changes to reads and to the coordinators.

| µs a row | `18bdb5bd`, 4 clients | with the changes below, 8 clients |
| --- | --- | --- |
| Loops: writes, with the copy for followers | 2.0 | 1.9 |
| Loops: scans | 1.35 | 1.2 |
| Loops: sockets and sleeping | 1.1 | 1.05 |
| Loops: responses, file writes, timers and the rest | 2.05 | 2.05 |
| Flushes and compactions | 4.0 | 2.8 |
| Log compression | 1.2 | 1.1 |
| Followers' threads, and the transfer thread | 0.6 | 1.4 |
| File servers | 3.3 | 3.2 |
| Coordinators and masters | 2.3 | 2.2 |
| Compilers | 1.7 | 2.2 |
| Region servers' collectors | 0.7 | 0.5 |

The loops' profile is flat. Its largest item is the memtable's prefetch of tree nodes, at 0.5 µs. So no local change can halve it.

## Changes

| change | its own gain |
| --- | --- |
| [Paced requests](throughput-mode.md#paced-requests) | About 0.7 µs in the loops and 0.8 in the client in one experiment, and none in another |
| Coalesced wake-ups in a paced client | 0.8 µs in the client |
| Reports of completed operations reach a memtable during its flush | Copying deduplication records fell from 0.19 to 0.06 µs. The last 150 ms of each memtable had been written, and then merged for 5 minutes |
| [Compressed copies at followers](log-followers.md#compressed-copies) | About even. They fitted throughout a run at 280,000 rows/s |
| Reused cursors and file buffers, and a collection after 20 s without allocation instead of 5 | About 400 fewer allocated bytes a row by the allocation profiles, of 2,000, while the new codec added some. Not timed |

## What failed or was not built

- **Smaller tree nodes, or no prefetch of inner nodes.** A microbenchmark with fleet keys and a polluted cache took 640 to 790 ns a row, 740 to 920 with 16 slots a node, and 590 to 760 without that prefetch. One run each; neither was kept.
- **Four-byte key digests and a permutation in each leaf** would touch 6 cache lines instead of 12, and save about 0.2 µs by calculation.
- **A collection after twice the allocation** would save about 0.3 µs, since a cycle has a fixed cost, for 1.1 GB more on three servers.
- **Higher compilation thresholds** would move the compilers' 1.5 µs out of a short measurement, and gain nothing in a long run.
- **The gateway** took 15 µs a row at 25,000 rows/s in one profile: 4 in system calls and wake-ups, about 4 in its client, and most of the rest in gRPC. At 75% of the native rate it could take about 5. Nothing was changed for it but the client's pacing.

## Single rows

200,000 single-row writes a second, for 15 s after 40 s, **one run each** on the busy machine and without the cache. Neither had a failure or a violation. The ratio of 0.87 misses the target of half.

| | server µs a row | client µs a row | write p50; p99, ms |
| --- | --- | --- | --- |
| 0.3.0 | 25.2 | 18.5 | 9.7; 44 |
| With the changes above | 22.0 | 16.8 | 12.6; 32 |

## A backlog

One run offered 450,000 rows/s to cold servers without the cache, on the busy machine. They were 6 s behind after 27 s, and then caught up at 540,000 to 710,000 rows/s.
With under 2 s left, the master declared a region server dead after 183 ms of silence. A profiler was being attached to every process in that second, which is the likely cause, but no proven one.
The follower had dropped its copy, so the log was replayed, and **the run did not catch up in its remaining 25 s**, although 1.5 cores were idle on average.
Under that backlog, followers' copies did not fit, and deduplication records took 0.6 µs a row, since clients cannot report operations that are still queued behind others.

## What to try next

- Compress each row once for both the log and its follower, by dividing a commit by follower.
- Flushes, compactions, file servers and coordinators take 8 µs together, much of it per file and not per row. Fewer and larger files would cut all four.
- Find out why the region servers take 11.6 µs in the series, when all servers together take 11.4 at the higher rate. No profile of that machine exists.
