# The slow seconds at 400,000 rows/s

## Problem

With the write path redesigned, `bench fleet` at 380,000 rows/s had a write p99 of 145 ms, although one of the 8 cores was idle.

The runs below had 200,000 vehicles, on a 32-core virtual machine whose other cores were busy. Each is **one run**, stopped before its audit, and none reported a violation until then.
Their measure is the **write p99 of each second**, which is not the p99 of a run. Modes were switched within a run, and the first second after a switch is omitted.

## Causes

- **The loops waited for a CPU.** A loop runs 75% of the time. In seconds in which flushes, compactions and compilers took two cores, it also waited 20 to 28%, and the p99 was 40 to 65 ms. Without them it was about 20 ms.
- **The first minute of a JVM.** Three equal runs of 56 s on one cluster had 12, 5 and 0 of 31 seconds over 50 ms, and the region servers' compilers fell from 47% of a core to 9% in the second.
  No method was deoptimized in a loop. But a backlog takes new branches, and one such trap discarded the compiled write handler.
- **Evacuations of 90 to 180 ms**, while the heap fills. Two of the three slowest seconds after a run's start contained one.
- **Wrong guess:** safepoints behind low-priority threads. The longest took 15 ms. The disk's mean write time was nearly always under 1 ms.

## Scheduling and pacing

Cells are the median in ms, then the seconds over 50 ms. The second run also had the first version of large chunks.

| mode, at 400,000 rows/s | first run | second run | loop's wait there |
| --- | --- | --- | --- |
| Not pinned | 50; 6 of 12 | 41; 10 of 32 | 17% |
| Not pinned, slow flushes | 43; 5 of 12 | | |
| Pinned | 37; 4 of 16 | 26; 1 of 32 | 11% |
| Pinned, background threads at nice 19 | 27; 4 of 16 | 26; 2 of 32 | 8% |
| The same, slow flushes | 32; 1 of 12 | | |
| **Pinned, nice 19, compaction pauses** | 26; 0 of 15 | | |
| The same, slow flushes | 36; 3 of 12 | | |

- **Pinning is restored** for region servers with one shard. In the three runs at 380,000 rows/s it tied (30 against 27 ms), but there the unpinned periods had 0.4 cores more idle.
- **Nice 19** applies only beside a pinned loop, because such a thread delays safepoints on saturated CPUs. Only the shorter wait is shown.
- **Compaction pauses** while a log append has waited for over 8 ms. The sample is small. The limit of half of the time was added afterwards, for disks that are always that slow.
- **Slow flushes**, at 1.6 times the fill rate instead of 3, gained nothing and need more memory. Not kept.
- **`SCHED_IDLE`** for background threads gave 31 ms at 380,000 rows/s, with 0.3 ms time slices for the commit path 40, and with pinning 28. Not kept.

## Large chunks

The guess was that the collector copied memtable chunks of 64 KiB. Chunks of 2 MiB changed nothing: with huge pages that is the size of a heap region, and only a larger array is never copied.
Large memtables and the block cache now use 4 MiB. Three servers had 18 evacuations of over 30 ms in 220 s, against 37 in 110 s. After their first 30 s it was 8 against 10, so **no gain in latency is claimed**,
and what those evacuations copy is unknown.

## All together

- **400,000 rows/s for 175 s, after 30 s:** the median was 28 ms for writes and 24 for reads, the worst 98 and 101, with 1.6 cores idle. 12 seconds had a write p99 over 50 ms, 9 of them in the first 30.
- **Offered 600,000 rows/s for 50 s:** no operation failed and no second was without writes, so flushes did not starve. Latency reached 6 s, and one full collection took 157 ms.
- **A separate machine**, by turns with `c64a48f`, at 340,000 rows/s from a cold start. It was much slower, and the time limit ended the runs after 16 to 31 s of load. The last second's write p99 was 3,859, 6,845 and 5,671 ms before,
  and 117, 4,496 and 36 ms after. **That machine did not hold this rate.**

The target was to need no pinning, and that is missed. zstd is still 31% of the region servers' CPU time, and the master and the coordinators take a third of a core.

## The full fleet

**Wrong guess:** that these runs predicted 340,000 to 400,000 rows/s. With 400,000 vehicles and an idle machine, 400,000 rows/s fell behind after 150 s and never recovered, and 300,000 was
[at the limit](../docs/performance.md#the-main-job). By the end of the first run, regions had 23 files each and the region servers held 8.6 GiB. So the cost of reads that miss the cache is the next suspect. It was not profiled.
