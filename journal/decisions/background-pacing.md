# Background work and the latency of the main job

At 180,000 rows/s the median write took 12 ms and the p99 100 ms, while a quarter of the CPU was idle. The goal was the
highest rate with a p99 of 50 ms.

## Method

`bench fleet` with default vehicles and splits, on an otherwise idle 32-core virtual machine: servers on 8 cores, the
generator on 16 others, 30 or 45 s of warm-up and 40 or 50 s measured. Two versions ran by turns, **once at each of three
rates**, and each pair of versions had a new machine. Machines differed by 30% in CPU time for the same code, so compare
only within a row. "Large" means `region.memtable-memory=1536MiB` and `storage.block-cache-size=2GiB`.

The development machine was useless for this: with other work on it, the same load took half as much CPU again, and
the host stole up to a core.

## What each change gained

| change | load | measure | before | after |
| --- | --- | --- | --- | --- |
| A compaction caches its output | 180,000, large | disk reads a second; write p99; read p99 | 4,398; 101 ms; 74 ms | 1,395; 73 ms; 41 ms |
| | 260,000, large | disk reads a second; read p99 | 5,726; 1,036 ms | 2,724; 240 ms |
| Flushes and compactions are paced; file servers write from the socket's buffer. **Different machines** | 180,000, large | write p99; p99.9; stall p99 | 73; 185; 80 ms | 46; 67; 38 ms |
| | the same | collector pauses of a file server | 480 | 120 |
| Background threads at nice 12, not 5; a file server's heap of 80 MiB, not 176 | 80,000 | write p99; resident MiB | 16 ms; 6,464 | 12 ms; 6,130 |
| | 180,000, large | write p99 | 46 ms | 58 ms |
| | 230,000, large | write p99 | 366 ms, with a busier host | 133 ms |
| Series runs merge at 10 times their size, not 5 | 80,000 | µs a row; disk MB/s; write p99 | 52; 224; 14 ms | 48; 209; 9 ms |
| | 230,000, large | the same | 24.6; 538; 194 ms | 24.1; 511; 139 ms |
| Barriers follow the group commit's interval; store files are recycled | 80,000; 200,000; 240,000 large | µs a row | 62; 34; 29 | 59; 31; 25 |
| LZ4 acceleration 4 for the log | one thread, 250 rows | ns and bytes a row | 827; 228 | 593; 233 |
| LZ4 acceleration 2 for blocks | one thread, 8 KiB of one vehicle | ns and bytes a row | 376; 165 | 288; 166 |

Sealing a new file without reading its record, and comparing key heads in `RangeIndex`, were not measured alone.
[series-index.md](series-index.md) has the change that halved the cost of a read.

**Caching.** Every split rewrites its region, and the output was not cached, so each split made a region's recent rows
cold. A compaction of over a quarter of the cache still bypasses it.

**Pacing.** A flush wrote as fast as two threads could compress, which with three replicas is close to the disk's limit.
It now takes a third of the time in which its memtable filled, unless memory is scarce or a move waits. The price is a
longer unflushed log. Compactions start at an eighth of their maximum rate, and speed up while they stay busy.

**Merging less often.** A factor of 10 let a simulated 10 GiB region peak at 39 files. The default is 8: it rewrites each byte 2.9
times with 1 MiB flushes and 1.9 times with 10 MiB ones, against 3.7 and 2.7 with a factor of 5, and peaks at 35 and 27 files.

## Memory on demand

The default cache of 384 MiB keeps a cluster near 6 GB at 80,000 rows/s. At 200,000 rows/s, before the series index, it missed 5,800 times a second on the development machine, and
a miss costs a region server and a file server more than the read itself.

| option | verdict |
| --- | --- |
| A larger default | Uses the memory at every rate |
| A larger maximum heap, with a soft limit that the process raises | Depends on one collector's heuristics, and a preload would raise it permanently |
| **Further slabs outside the heap, while misses exceed 1,300 a second** | Built. The cluster stayed at 6.1 GiB at 80,000 rows/s and grew to 8.5 at 200,000, with 1,000 to 1,500 disk reads a second |

At 200,000 rows/s the collectors of the three region servers then took 33 to 66% of a core, against 5 to 9% with the large
settings. The pool of memtable chunks kept its peak size from the preload, which left little free heap. The pool now drops chunks that stay unused.

## What failed or was not built

- **Recycling store files**, as log segments are. The guess was that allocation and discards caused the disk's slow
  periods. It ran together with the barrier change; the slow periods remained, and the disks held 8 GB more. Dropped.
- **Profiling during a measurement.** The p99 rose to 100 to 200 ms from the moment at which the profiler attached, in three of the four
  runs at high rates. Their p99 in the table ("Series runs merge") includes that.
- **`SCHED_IDLE` for background threads** stays rejected: a thread that gets no CPU delays every safepoint of its process.
- **Compressing the log on another thread** would save the event loop about 4% after the hand-offs, by the profile.
- **A second event loop for bulk transfers** would save it about 12%. All cores are then full about 10% higher.

## What limits the rate now

At 230,000 rows/s the three event loops are 80% busy, and the profile is flat: 31% in socket calls, 22% in applying writes, 7%
in compressing the log and 13% in reads. Flushes and compactions take one core, file servers 1.3, and coordinators and
the master 0.3. The disk takes 2.2 to 3.2 KB a row, and at over 500 MB/s it had periods of 10 to 20 s in which every commit was slow.
