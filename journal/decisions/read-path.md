# Read path: block cache, collector and compiler

A dashboard read cost about 74 µs of a region server's event loop, and G1 paused for 6 to 13 ms several
times a second. The goals were 15 to 20 µs and no visible pause. **The pause goal is met; the CPU goal is
not.**

All figures come from one 8-core VM that also ran the generator, with 3 region servers and 4 file
servers. Each is **one run**, and other VMs shared the host: two runs of nearly the same code at
160,000 rows/s had a median write latency of 32 ms and of 2.3 s. So the tables give CPU samples, pause
logs and disk reads, which varied less. "Loop µs a read" is the profiler's samples under `ReadHandler`
and `BlockLoader` on one server, without the RPC layer's sends.

## Collector

`bench fleet --rate 80000 --duration 25s` (40 s for ZGC).

| collector | cache | pause p50, p90, max in ms | server µs a row | remark |
| --- | --- | --- | --- | --- |
| ZGC | old | | | Allocation stalls; a server was silent for 1 s and declared dead, and each recovery caused the next. 14,000 rows/s |
| G1, 64 MiB young, 4 threads | old | 8.7, 18, 26 | 65.8 | |
| G1, 64 MiB young, 1 thread | new | 7.4, 13, 43 | 61.6 | |
| generational Shenandoah | old | 0.05, 0.8, 4.3 | 69.0 | |
| **generational Shenandoah** | new | 0.05, 0.8, 3.2 | 65.8 | |

All but ZGC had transparent huge pages, which ZGC cannot use where the kernel denies them to shared
memory. ZGC got one run and no tuning.

**Wrong guess:** that G1 would pause for 1 to 2 ms once the cache no longer churned. Single pauses took
3 ms, but the median on a saturated machine stayed at 7 ms. Shenandoah costs about 6% more CPU, and is
the only one that leaves room for a p99 of 10 ms. With 260,000 rows/s offered, more than the machine
could take, it had no degenerated or full cycle, and its longest pause was 8 ms.

The heap is not pre-touched, to keep the start short. The first seconds of load pay for the page faults.

## Block cache

The old cache kept every loaded block decoded. The new one keeps blocks compressed in reused slabs,
takes the blocks of each flush, and decodes into the long-lived tier only on the fourth use. It landed
together with two other changes, and the three were not measured apart: the default size rose from 256
to 384 MiB within nearly the same heap, a scan creates a file's cursor only when it reaches the file, and
a miss also starts the loads of the older files that the scan will need.

| at 80,000 rows/s, G1 | before | after |
| --- | --- | --- |
| disk reads a second, compactions included | 2,750 | 1,640 |
| loop µs a read | 74 | 60 |
| read p99 and p99.9, ms | 207, 447 | 70, 108 |

**Failed at first:** read-ahead stopped at the first cached block. With scattered blocks in the cache, two
full scans made 469 reads where the test allows 70. It now reads through them.

## Smaller steps

| change | measure | before | after |
| --- | --- | --- | --- |
| Key heads in decoded blocks; a memtable scan prefetches 2 rows at first, not 12 | loop µs a read at 160,000 rows/s | 51 | 42 |
| Netty chunks of 32 MiB, not 4 | loop samples in `memset` and `brk`, fleet | 6% | below 0.7% each |
| That, word-wise comparison, and fewer steps per column | `many-columns`, operations/s | 13,200 | 16,900 |
| | `large-values`, operations/s | 509 | 626 |

Three later runs at 160,000 rows/s, with the inlining limits below and a busier host, gave 46, 49 and
54 µs a read. So the first row's gain is within the noise. The same holds for prefetching a block's
rows, keeping summaries beside their references, and merging in one array: each removed its leaf from
the profile, and none was shown to change the total.

## Lower inlining limits: tried and reverted

C2 takes 30 to 80% of a core during the first minutes. With `-XX:MaxInlineLevel=7
-XX:FreqInlineSize=150 -XX:InlineSmallCode=1000`, its time in a whole run of three servers fell from 52
to 31 s, while the servers' own threads took 213 s against 211. That looked free, and landed. But an
allocation profile then showed slices and lambdas that escape analysis had not removed, and
`StorageBenchmark` (three pairs side by side, on the shared machine) showed slower compiled code:

| µs | default limits | lower limits |
| --- | --- | --- |
| flush, a row | 1.64 to 1.79 | 1.77 to 1.82 |
| compaction, a row | 0.92 to 1.16 | 1.12 to 1.28 |
| latest row | 2.0 to 2.3 | 2.1 to 2.7 |
| 12 rows, cached | 9.1 to 12.9 | 10.5 to 13.9 |

A server runs for much longer than it compiles, so the defaults stay.

## Final state

These runs had 16 to 150% of a core stolen by other VMs, and the generator's own CPU time per operation
varied by half between runs of the same workload.

The fleet at 80,000 rows/s for 40 s: write p99 116 ms, read p99 84 ms, 64 µs of server CPU a row, 1,620
disk reads a second, a longest pause of 3.2 ms, and 5,909 MiB resident. A read took **79 µs** on the
loop. That is no better than the 74 µs at the start, and worse than the 60 µs under G1; this run cannot
say how much is Shenandoah's barriers and how much is the busier host. The run had 259 splits.

Closed loops, with the range over all runs with Shenandoah, cold servers included:

| workload | operations/s |
| --- | --- |
| `gets` | 61,000 to 153,000; 190,000 with 1,024 in flight |
| `scans` | 65,000 to 119,000 |
| `reverse-scans` | 42,000 to 78,000 |
| `ycsb-c`, `ycsb-e` | 99,000; 10,900 to 13,100 |
| `cold-reads`, with the default cache | 53,000 |
| `deleted-rows` | 6,100 to 6,400 |
| `full-scan` | 0.95 to 1.1 million rows/s |

About two cores or more stayed idle in each. A `gets` loop spent 18% of its time in sends and 35% in the storage
engine.

## What remained

[series-index](series-index.md) continues from here.

At 260,000 rows/s offered, a read took about 41 µs, and the profile was flat: 21% in the memtable, 14% in
decompression, 9% in filters, 7% in cache lookups, 7% in block searches, 6% in starting loads, and 9% in
merging and copying rows. A third of all that is in attempts that follow a miss. Nearly every leaf is a
CPU cache miss, at 350 to 500 ns each on this VM, and a 12-row read visits three or four files.

Not built: a cache of each hot series' newest rows across files, which would remove the per-file work
for about 70% of reads; and decompression off the event loop, which limits a full scan of one region.

## A row from one source is copied whole

YCSB E ran at 0.82 times HBase's rate, and a fifth of the event loop went into the merge of rows that had nothing to
merge. A row with one source, one family and one live version of each column is now recognized in one pass and copied
at once. `bench workload ycsb-e --records 200000` on a shared machine, alternately, 6 s each: 10,134, 11,162 and 8,465
operations a second before, and 12,859, 14,121 and 13,634 after.

## Plain rows are copied in runs

A scan parsed each row and copied it three times before the kernel did. A block now remembers whether all its rows are
plain, and a scan takes them up to the next key of another source by their offsets. A page has the encoding of a block,
so a forward page refers to the block. With it landed three smaller changes, which were not measured apart except as
stated: a long scan fills free space in the decoded tier, the client does not copy a response again, and a scan skips a
file's row delete without a merge.

Alternating runs on these VMs differed by up to 1.6 times with the host's load, so the old and the new version ran **side
by side** on one 8-core VM, with one region server each and a third of the records and concurrency of
`bench/hbase/scenarios-short.txt`. Cells are the ratio of new to old operations a second, in three runs on two VMs. The new
version also had the unrelated commits of that hour.

| workload | ratio |
| --- | --- |
| `full-scan` | 1.61; 1.31; 1.48 |
| `deleted-rows` | 1.41; 1.28; 1.36 |
| `ycsb-e` | 1.22; 1.12; 1.13 |
| `scans` (12 rows) | 1.06; 1.04; 1.15 |
| `gets` | 1.00; 1.03; 1.00 |
| `cold-reads`, 100 MiB of cache, one run | 0.96 |

Before the row delete was skipped, `deleted-rows` had not changed: 2,152 against 2,156 a second.

## Gets and short scans are limited by messages

A get costs 10 to 15 µs of the loop. The storage engine has 28% of that, socket writes 26%, and most of the rest is in
socket reads, wake-ups, framing and futures. In YCSB E and a full scan, socket writes take 36 and 46%. Nothing that was
tried side by side changed gets or 12-row scans:

| attempt | gets | 12-row scans |
| --- | --- | --- |
| A barrier at most every 500 µs, not 250 | 0.95; 0.90 | 0.96 |
| Barriers without pacing | 1.00; 1.05 | 1.02 |
| The generator sends again before it has verified an answer | 1.01 | 0.86; 0.88 |

Decoding on background threads was not built, because decoding is no longer the cost. What would help is a second thread
for the clients' sockets, at the price of two hand-offs for each batch of requests, or more region servers.

A cold get costs 83 µs on all servers together. A third or more of that is on a file server's disk threads, each of which
is woken for one read.

## Cold reads against version 0.1

Version 0.2 is no slower. Alternately on 5 server cores, with 2 million rows and caches of 32 MiB, `8a40548` served 51,644 and 48,822 gets a second, and `4490e16` 45,105 and 49,348.
