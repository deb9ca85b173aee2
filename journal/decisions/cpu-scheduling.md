# Who runs when, on 8 shared cores

## Problem

At 200,000 rows/s the write p99 was over 100 ms, although more than one core was idle. An event loop ran 80% of the time and waited for a core 15%. A watchdog that
sampled the loop's stack found no single slow task, only turns of up to 75 ms, and a write waits for about three turns.

Unless a row says otherwise, these are single runs of `bench fleet` on a 32-core virtual machine whose other cores were busy. Equal runs differed twofold at p99,
so scheduling modes were switched every 6 s within one run.

## Less work on the loop

| change, each on top of the last | rows/s | loop, % of a core | server µs a row | write p99, ms |
| --- | --- | --- | --- | --- |
| With [settled receipts](settled-receipts.md) | 200,000 | 77 | 32.6 | 180 |
| Bulk sockets on a second thread, with [recycled store files](store-file-recycling.md) | 200,000 | 78, of which system time fell from 21 to 17 | 32.7 | 166 |
| Group commits up to 8 ms apart, not 4 (here by doubling the interval) | 200,000 | 73 | 30.2 | 128 |
| No merge before an imminent split: 433 MB/s to disk, not 510; 7.9 files a region, not 5.2 | 200,000 | 76 | 30.5 | 113 |
| Log compression on another thread | 200,000 | 71 | 30.6 | 129 |

**Wrong guess:** that the loop's share would fall by what was taken from it. A loop with time to spare makes more, smaller turns, and each has its system calls.
The gain is capacity. Skipping merges trades disk writes for reads, whose share of the loop rose from 15% to between 16 and 21%.

**The longer interval was taken back.** It ends once no entry has arrived for 2 ms, and the guess was that this protects closed loops. It does not when their requests are spread
over several servers: the closed-loop peak fell to 202,000 rows/s. With 4 ms, a shorter run on fewer vehicles gave 377,000, against 307,000 for commit `034a107`. Once the loops had CPUs of their own, 4 ms was also no worse at 260,000 rows/s: write p50 11 ms
against 16, and p99 67 ms against 93. The early end stayed, and its gain was not measured alone.

## Nice values were void between servers

`cluster start` gave each server a session of its own. With Linux's autogroup scheduling, a session is a scheduling group, and a nice value counts only within its group. So one server's
compaction competed as an equal with another's event loop. Servers now stay in the launcher's session, ignore SIGHUP, and start a process group of their own.
Separate systemd units have the same effect if their CPU controller is on.

## A CPU for each loop

Cells are the loop's wait for a core in % and the median of the one-second write p99s in ms, over 15 s for each mode.

| mode | a session each, 200,000 | one session, 200,000 | one session, 220,000, another machine |
| --- | --- | --- | --- |
| Nothing | 20; 72 | 13; 48 | 18; 135 |
| Loops at nice -10 | 18; 55 | 7; 35 | |
| Background threads in `SCHED_IDLE` | 18; 57 | 12; 35 | |
| Other processes kept off three CPUs, nothing pinned | | | 18; 69 |
| Each region server may use one more CPU than the rest | | | 11; 48 |
| Each loop alone on a CPU | 0; 32 | 0; 25 | |
| **Each loop on a CPU that only background threads share** | 6; 35 | 6; 27 | 7; 60 |

The last keeps the idle part of those CPUs usable. It applies only with `cluster start --cpus`, because two clusters that pin their loops to the same CPUs would halve each other.

## Shorter turns

A turn read up to 512 KiB from each connection, which is 60 ms of writes from eight clients. It now reads 64 KiB, and more only to finish a large frame.
Together with pinning, against the unpinned extra CPU, at 250,000 rows/s:

| | write p50; p99, ms | read p99 | stall p99 | longest turn in most 2 s periods |
| --- | --- | --- | --- | --- |
| before | 60; 325 | 190 | 404 | 20 to 70 ms |
| after | 15; 87 | 43 | 66 | under 15 ms |

The two were not measured apart.

## All together

Commit `034a107` against `daec0ef`, by turns on an idle machine, at 200,000 rows/s for 50 s. This includes the [larger heap](heap-sizing.md) and the 8 ms interval.

| | before | after |
| --- | --- | --- |
| Write p50, ms | 10, 8.7, 33 | 11, 12, 11 |
| Write p99, ms | 57, 96, 169 | 30, 32, 48 |
| Read p99, ms | 40, 35, 98 | 18, 19, 18 |
| Longest split stall, ms | 86, 100, 218 | 36, 49, 91 |
| Server µs a row | 29.1, 27.7, 31.9 | 24.4, 25.4, 23.7 |
| Disk writes, MB/s | 577, 512, 478 | 418, 424, 426 |
| Resident GiB | 7.9, 7.9, 8.0 | 9.0, 9.2, 9.1 |

Against `6a7fb5a`, with the 4 ms interval, in closed loops of 5 to 12 s with the memory of the HBase comparison:

| a second | before | after |
| --- | --- | --- |
| Rows at the fleet's peak, without splits | 283,000; 425,000; 447,000 | 430,000; 478,000; 485,000 |
| Rows in batches of 2,000 | 613,000; 644,000; 807,000 | 710,000; 636,000; 817,000 |
| 12-row scans | 172,000; 196,000; 203,000 | 187,000; 199,000; 224,000 |

**Wrong guess:** that runs of 50 s predict runs of 3 minutes. Those met [slow periods](compaction-pacing.md) of the writes, which set their p99. They ran on three machines:

| rows/s | 80,000 | 165,000 | 190,000 | 200,000 | 205,000 | 250,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Commit | `75b4dba` | `6a7fb5a` | `6a7fb5a` | `6a7fb5a` | `75b4dba` | `75b4dba` |
| Write; read; stall p99, ms | 8.9; 6.6; 13 | 119; 25; 137 | 58; 12; 131 | 43; 19; 44 | 93; 28; 90 | 140; 50; 101 |
| Server µs a row | 48 | 28 | 25 | 26 | 25 | 21 |

## What failed or was not built

- **Tree nodes in an arena of their own**, to touch fewer pages. The profile did not change. Removed.
- **Not caching the output of reference rewrites.** Misses rose from about 2,400 to 2,900 a second. Letting the cache grow from 600 misses a second cut them to 800. The threshold is 900, which
  80,000 rows/s stays below.
- **`SCHED_IDLE` on top of pinning** gave 31 ms against 43 at 260,000 rows/s. It stays off, because it [starves flushes under overload](log-speed.md#trade-offs).
- **Client sockets on the second thread.** They are a fifth of the loop, but every request would cross threads twice, and the loop is no longer the limit.
- **Cutting files at the next split key**, so that a split rewrites less. A region that splits by size rewrites twice what it has received; by calculation the cut saves a quarter to a third of that.

## What limits the rate now

At 260,000 rows/s the loops are about 72% busy, also in seconds with a high p99. The other five cores are about three quarters busy, and a commit wakes threads on them six times.
Offered 380,000 rows/s, the cluster wrote that with all cores busy, at 19 µs a row and 690 MB/s, but with seconds of latency and growing references.

## Later

Pinning was [removed](shards.md), and then [restored](peak-rate.md).
