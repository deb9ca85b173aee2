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
[at the limit](#the-main-job-at-e085593). By the end of the first run, regions had 23 files each and the region servers held 8.6 GiB. Reads that miss the cache were the suspect.

**That guess was wrong too.** The same code later held 400,000 rows/s for 190 s, with 5 of 131 measured seconds over 50 ms. A server had 400 misses a second, and took no more CPU time at 170 s than at 95 s.
What varies is the host. Compressing the log, which is fixed work, took 1.1 to 1.5 µs a row within one hour, and up to 2.9 of the 8 cores were stolen. Runs fell behind from about one stolen core.
The first collapse was not reproduced, so the host is its likely cause, and no proven one. Two things then add to a backlog's cost:

- Clients cannot report their operations as completed, so deduplication records are searched for and flushed. That took 6% of a region server.
- With full memtables, [the collector ran continuously](heap-sizing.md#one-generation).

## Cheaper rows

Costs are in units of the log's compression in the same profile, which removes the host's speed. They are from two profiles before and two after.

| change | its own effect |
| --- | --- |
| Deduplication records in an append-only list per client, and tree nodes in slabs | A memtable insert fell from about 0.6 to 0.4. The prefetch of leaves stayed at 0.35 to 0.45, so **slabs showed no gain of their own** |
| A flush first touches one cache line of up to 32 rows | Reading the memtable fell from 0.30 to between 0.17 and 0.22 |
| [Fewer collections](heap-sizing.md#one-generation), with [pooled reads](buffers.md#pooled-reads) | 0.1 to 0.2 cores |
| [A target for the file count](file-count-target.md) | A level count. Listing a series' files rose from about 0.25 to between 0.29 and 0.35 |
| [LZ4 for the log or flushes](codecs.md#lz4-for-short-lived-bytes-and-larger-merged-blocks), [a shared log](shards.md#a-shared-log) | Not kept |

**Failed at first:** a flush sorted the deduplication records as objects. Released memtables kept 1.5 million of them reachable, and the collectors took two cores. The lists are now merged as arrays.

## The result

Full runs of `f5ae1e9d`, which also has other changes to the client and the servers: 3 minutes after 60 s, with pinned loops. Each is **one run**, without a failed operation or a violation.

| rows/s | 360,000 | 400,000 | 400,000 |
| --- | --- | --- | --- |
| Stolen cores, in means of 10 s | up to 0.6 | up to 0.7 | none, on another machine |
| Write; read p99, ms | **38; 27** | 71; 49 | 70; 43 |
| Stall p99, ms | 44 | 64 | 53 |
| Files a region at the start; middle; end | 17.2; 16.6; 16.3 | 21.9; 23.1; 18.0 | 18.2; 16.3; 16.5 |
| References | 1,131; 753; 469 | 1,942; 2,207; 716 | 1,141; 721; 341 |
| Server µs a row | 16.9 | 17.1 | 18.1 |

**These runs missed 400,000 rows/s** by the write p99, with 6.7 to 7.6 cores busy on the idle machine. So are 14 µs, and 1,000 disk bytes: a row still writes about 1,060.
Of 6.4 cores at 360,000 rows/s, the event loops took 2.3, flushes and compactions 1.6, the file servers 1.1, log compression 0.5, and the coordinators and masters 0.4. zstd is 29% of the region servers' time.

On the idle machine, three runs of 56 s at 400,000 rows/s alternated with `8a40548`. Both versions were saturated, so **they show no gain in CPU time a row**. In the warm-up's second 10 s the new one used
5.9 to 6.7 cores against 7.6 to 7.7, but it also defers merges then.

**Pinning is still needed.** Without it, the loops waited for a CPU 24% of the time, and 81 of 90 seconds at 400,000 rows/s exceeded 50 ms.

At 80,000 rows/s, one run of 150 s had a write p99 of 33 ms and a stall p99 of 48, and its files per region rose from 12.4 to 15.6, toward the target. The machine was busy:
side by side on it, the median of the one-second write p99s was 28 ms for `8a40548` and 32 for the new code. On 5 cores, four runs had a write p99 of 28 to 38 ms without the changes above,
and 28 to 51 with them. **A small loss at low rates is not excluded.**

## On a quiet host

**Wrong guess:** that 360,000 rows/s was the limit. Within the hour, with no other work on the machine and no stolen time, `c161bf2` held 360,000 at a write p99 of 19 ms and 14.8 µs a row.
It then held [400,000 in three runs of three](#the-runs-on-the-quiet-host), at 13.6 to 13.9 µs. The host alone thus moves a row's cost by a quarter.
The older code had no run in that period, so the difference from the figures below is **not** a measured gain of the changes.

`7367631` adds range deletes, the erasure deadline and backups. One full run held 400,000 rows/s at a write p99 of 24.2 ms and 14.05 µs a row, with 15.9, 16.5 and 16.7 files a region.
By turns at 80,000 rows/s, it took 46.8, 44.6 and 48.5 µs a row against 46.1, 41.8 and 45.6. The ranges overlap, but it lost each pair: **a cost of a few percent is not excluded.**

## The main job at e085593

```sh
make bench RATE=300000 DURATION=3m SERVER_CPUS=0-7 CLIENT_CPUS=8-23 BENCH_ARGS='--warmup 60s'
```

Each column is one run. The first three are consecutive.

| Offered rows/s | **300,000** | **300,000** | **300,000** | **400,000** |
| --- | --- | --- | --- | --- |
| Rows/s written | 300,002 | 300,004 | 299,977 | 342,972 |
| Failed operations | 0 | 0 | 0 | 661,357 |
| Write p50; p99; p99.9, ms | 7.1; 27.7; 54 | 9.2; **50.2**; 97 | 7.8; 48.6; 112 | 1,222; failed |
| Read p50; p99; p99.9, ms | 3.8; 18; 35 | 4.5; 28; 58 | 4.1; 28; 64 | 412; failed |
| Splits by size | 246 | 246 | 248 | 218 |
| Split stall p50; p99, ms | 12; 37 | 15; 39 | 13; 49 | 31; 2,758 |
| Files per region: start; middle; end | 12; 15; 16 | 13; 15; 16 | 12; 15; 16 | 16; 20; 23 |
| References | 375; 304; 310 | 461; 201; 368 | 371; 213; 272 | 866; 1,632; 1,257 |
| Garbage files | 17; 11; 14 | 10; 27; 12 | 11; 19; 15 | 15; 1; 23 |
| Server CPU, µs a row | 18.3 | 20.0 | 19.2 | 20.1 |
| Disk bytes written a row | 1,091 | 1,084 | 1,084 | 1,109 |
| Resident GiB, all servers | 9.1 | 8.5 | 9.3 | 10.6 |

- **300,000 rows/s is at the limit, and does not count as sustained.** One run of three exceeded a p99 of 50 ms, and files per region were still rising. No lower rate has had three such runs.
- **The target of 400,000 rows/s is missed.** That run kept up for about 150 s, warm-up included, and ended 29 s behind.
- A preloaded row takes 99 bytes in one replica, which meets the target of 110. The targets of 1,000 disk bytes and 14 µs a row are **missed**.
- One run of 100 s at 80,000 rows/s, after 40 s of warm-up, had a write p99 of 8.5 ms, a read p99 of 5.5 ms, a stall p99 of 14 ms over 161 splits, and 6.9 GiB resident.
  That **misses** the targets of 8 ms for writes, 10 ms for stalls, and 6 GB.

## e085593 against version 0.1

`bench local --cpus 0-7 -- --rate 280000 --vehicles 200000 --warmup 50s --duration 60s`, by turns, on another such machine. Cells are the three runs. No operation failed.

| measure | 0.1 | 0.2 | ratio of the medians |
| --- | --- | --- | --- |
| Write p50, ms | 17; 16; 15 | 7.6; 8.9; 8.1 | 0.50 |
| Write p99, ms | 111; 102; 199 | 23; 35; 32 | 0.29 |
| Read p50, ms | 5.1; 4.6; 4.6 | 3.7; 4.2; 3.9 | 0.84 |
| Read p99, ms | 53; 57; 85 | 15; 22; 20 | 0.36 |
| Stall p99 of about 100 splits, ms | 138; 102; 239 | 41; 57; 34 | 0.29 |
| Server CPU, µs a row | 21.1; 20.5; 20.7 | 20.7; 22.6; 21.3 | 1.03 |
| Disk bytes written a row | 2,121; 2,111; 2,115 | 1,064; 1,081; 1,047 | 0.50 |
| Resident GiB | 9.7; 9.9; 10.0 | 6.7; 6.8; 6.8 | 0.68 |

## Single rows beside the generator

- **200,000 single-row writes a second are not shown to be sustained.** With the servers and the generator on the same 8 cores, three runs of 3 minutes at `1fa68d6`
  (`bench fleet --batch-size 1 --vehicles 100000`) reached 194,800 to 199,600 rows/s. Two had a write p99 of 1.6 and 3.2 s, and in the third 1.5% of the writes failed or were never sent.

## The runs on the quiet host

`c161bf2` ran three times in a row for 3 minutes, without a failed operation or stolen CPU time. The manual published this rate as sustained,
which was wrong for ordinary hosts: [no later series reproduced it](#other-figures-of-c161bf2-and-030-against-020).

| measure | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| Rows/s written | 400,005 | 399,982 | 400,004 |
| Write p50; p99; p99.9, ms | 6.3; 23.7; 49.1 | 6.2; 21.4; 36.8 | 6.1; 21.7; 38.2 |
| Read p50; p99; p99.9, ms | 3.8; 15.3; 30.3 | 3.8; 14.5; 28.2 | 3.7; 14.4; 29.0 |
| Splits by size | 228 | 227 | 229 |
| Split stall p50; p99, ms | 11; 30 | 11; 25 | 10; 35 |
| Files per region: start; middle; end | 16.4; 15.9; 16.1 | 16.1; 15.9; 16.3 | 16.1; 15.7; 15.9 |
| References | 858; 618; 329 | 844; 584; 324 | 828; 548; 396 |
| Garbage files | 0; 21; 17 | 28; 21; 12 | 25; 26; 22 |
| Server CPU, µs a row | 13.9 | 13.8 | 13.6 |
| Disk bytes written a row | 1,092 | 1,083 | 1,085 |
| Resident GiB, all servers | 10.1 | 9.5 | 10.2 |

## Other figures of c161bf2, and 0.3.0 against 0.2.0

- 200,000 single-row writes a second (`--batch-size 1 --warmup 45s`) had a write p99 of 12 ms, at 22 µs a row, in one run of 60 s.
- At 80,000 rows/s, three runs (`--vehicles 200000 --warmup 35s --duration 30s`) had a write p99 of 8.5 to 17 ms, a longest stall of 11 to 48 ms in about 32 splits, and 6.5 GiB resident.

The releases ran alternately with the full fleet, for 40 or 45 s after 45 or 50 s. Neither held 400,000 rows/s.

| rows/s | release | write p99 of three runs, ms | server µs a row |
| --- | --- | --- | --- |
| 280,000 | 0.3.0 | 40; 36; 71 | 24.4; 23.0; 24.7 |
| 280,000 | 0.2.0 | 75; 30; 25 | 25.3; 23.0; 21.0 |
| 400,000 | 0.3.0 | 245; twice behind, with failed operations | 19.1; 20.5; 22.1 |
| 400,000 | 0.2.0 | 216; 131; once behind | 18.6; 18.7; 20.8 |
