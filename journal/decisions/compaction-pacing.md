# Slow seconds of the main job

## Problem

Long runs near the highest rate had slow periods about 35 s apart, which set their p99. The guess was the host's write-back of the virtual disk.

The figures below are single runs of `bench fleet` on a 32-core virtual machine, with the servers on 8 cores. A monitor recorded each role's CPU time, the disk's counters and the p99 every 3 s.
**The host's other tenants changed the cost of the same code from 16 to 29 µs a row within half an hour**, so only a pattern within one run is evidence.

## The disk alone

A script with nine log writers and 400 MB/s of large files ran for 100 s. The commits' p99 of each 2 s was 2 to 13 ms, with no period. **The guess was wrong** for that rate.

## First cause: the pacer oscillated

Compactions got a share of their maximum rate, which rose while they were busy and fell while they were idle. That integrates the backlog, which is itself an integral, so nothing damped it.
At 210,000 rows/s the share's lower bound already exceeded the demand, and each busy second added a third of the demand. The disk's writes swung between 392 and 668 MB/s, with peaks about 30 s apart.

| option | verdict |
| --- | --- |
| Smaller gains | The same oscillation, more slowly. `table compact` would take minutes to reach its rate |
| A fixed multiple of the flush rate | The write amplification differs between tables, and a debt without flushes would never drain |
| **The backlog divided by 20 s, plus twice the flush rate between flushes** | Built. It is a first-order lag, and a flush no longer coincides with a compaction at full pace |

| 230,000 rows/s for 100 s | write p50; p99, ms | read p99 | µs a row | references at the end |
| --- | --- | --- | --- | --- |
| Before | 17; 88 | 50 | 29.2 | 34 |
| After | 14; 75 | 45 | 28.5 | 71 |

In the second run, 32 of 33 samples of the disk's writes lay between 463 and 609 MB/s. The difference in latency is within the machine's noise, so **no gain in rate is claimed**.
The cost is that references stay for longer, and that the backlog of a preload drains more slowly.
A region with too many files refuses writes until it is compacted, which a small backlog made take 7.8 s in a simulation. Such a region now lifts the rate to its maximum.

## Second cause: collections of the old generation

At 350,000 rows/s, reads and writes together rose to 120 to 290 ms in seconds in which the collector's CPU time tripled. About 100 MB is promoted between two old collections, 5 to 12 s apart. After each, Shenandoah
ran up to 13 cycles back to back ("Expedite mixed evacuation"), for about a second. No cycle degenerated, and pacing delayed the event loop by at most 5 ms.

| 320,000 rows/s for 100 s | young cycles of a server | old cycles | write p99, ms |
| --- | --- | --- | --- |
| `-XX:-ShenandoahPacing` | 129 to 137, of which about 50 were expedited | 8 to 9 | 168 |
| `-XX:ShenandoahExpediteMixedThreshold=100000 -XX:ShenandoahOldGarbageThreshold=30` | 91 to 99 | 26 to 31 | 144, in a slow period of the third kind |

**Wrong guess:** that the second row's extra old cycles were the price of ending the bursts. They came from the garbage threshold. Each option was then tried alone, for 60 s. Counts are sums over the three servers.

| run | option | young cycles; expedited | old cycles | collectors, % of a core |
| --- | --- | --- | --- | --- |
| 250,000 rows/s, on a memory file system | None | 242; 100 | 13 | 23 |
| | `ShenandoahGenerationalMinTenuringAge=15` | 279; 55 | 10 | 25 |
| | One generation (`ShenandoahGCMode=satb`) | 322 of the whole heap | | 43, and the load fell 29 s behind |
| | **`ShenandoahExpediteMixedThreshold=100000`** | 199; 0 | 7 | 18 |
| 300,000 rows/s, the same | None | 357; 122 | 16 | 29 |
| | `ShenandoahOldGarbageThreshold=60` | 819; 16 | 278 | 83, and the load fell 9 s behind |
| 290,000 rows/s, on disk | None | 232; 77 | 14 | 20 |
| | **`ShenandoahExpediteMixedThreshold=100000`** | 156; 0 | 9 | 16 |

That option is now the default. In the last pair, the median of the one-second write p99s fell from 40 to 34 ms, which is within the noise, so **only the fewer cycles are claimed**.
Offered 430,000 rows/s for 70 s, no server failed and no cycle degenerated. Two later runs that fell behind had three pauses of 63 to 74 ms in degenerated cycles.

The decoded tier of the block cache was suspected of the promotions. A profile of the allocations that were still live after 25 s showed the buffers of flushes and compactions and the series indexes, and no data block among its largest entries.

### Young collections remain

At 290,000 rows/s, an event loop ran 80% of the time and waited for its CPU 7%. Its scheduler statistics, sampled every 10 ms for 40 s, showed 26 periods of over 250 ms in which one of the three loops hardly slept.
**23 of them contained a young collection.** Their profile was the usual one, except that the collector's method entry barrier had 3% instead of 1%. Safepoints were not the cause: with the time to reach them, the longest took 5 ms.
So a collection slows all of the loop's code a little, and a loop with 13% to spare falls behind. A server allocates about 230 MB/s:

| allocation | share |
| --- | --- |
| The copy of a write request | 18% |
| Decoded blocks | 17% |
| The copy of a scan's page | 10% |
| The file writer's unsent bytes; responses of file reads; their concatenation in a compaction | 9%; 9%; 6% |

By calculation, pooling these would halve the collections. It was not built. One copy was removed: the send buffer after a large frame had 128 KiB, all of which its growth copied, for 3% of the loop's samples.

## Third cause: the disk at 700 MB/s

At 350,000 rows/s the disk's mean write time rose from 0.4 ms to between 1.5 and 5.6 ms for 40 s, with idle CPUs, and writes slowed more than reads. It then returned to 0.4 ms at a higher throughput, so the
cause is outside the guest. Only fewer bytes would help: a row causes 2.2 KB of writes, of which about half is compaction.

## All together

The [long runs](../../docs/performance.md) of `d11a510` were worse than earlier ones, on a host with up to 0.6 of the 8 cores stolen. To tell the host from a regression, it ran by turns with `a331364`, which precedes these changes:
180,000 rows/s and 200,000 vehicles for 30 s, on a memory file system, while other work used 16 other cores.

| | `a331364` | `d11a510` |
| --- | --- | --- |
| Write p99, ms | 44; 31; 29 | 22; 22; 26 |
| Read p99, ms | 18; 17; 15 | 13; 13; 14 |
| Server µs a row | 30.5; 31.2; 30.0 | 29.9; 28.8; 28.9 |

That shows no regression below saturation. The two were not compared in long or saturated runs.

## What else failed

| attempt | result |
| --- | --- |
| Scheduling modes, switched every 6 s within a run: nice -5 for file servers, nice 19 or `SCHED_IDLE` for background threads, time slices of 0.2 and 20 ms | Nice -5 lowered the median of the one-second p99s from 55 to 26 ms, from 32 to 26, and in a third run not at all (16 to 17 for both). No mode removed the slow seconds |
| In the memtable's tree: a binary search without branches, reuse of the last path for ascending keys, and no second read of an inserted key | Side by side on one thread, medians of 0.98 to 1.48 µs an insert against 0.97 to 1.42. Cache misses set the cost. Removed |
| Clients' sockets on a second thread | Gets rose from 170,000 to 182,000 a second and scans from 138,000 to 154,000, for 17 to 20% more CPU time, which the main job cannot spare. Removed |
| A first buffer of 16 times what has arrived of a frame, not 4, since its growth takes 7% of a file server's event loop | It breaks the tested bound on the memory that a peer can claim. Removed, although the runs at 80,000 and from 240,000 rows/s above had it |
| A collection every second, an old one every 15 s, and a heap that shrinks after 15 s | 6.0 GiB resident at the end of a run at 80,000 rows/s, against 6.8, for 7% more CPU time. That still misses 6 GB. Not kept |
