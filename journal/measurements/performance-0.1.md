# The main job on version 0.1

These runs led to the redesign of the write path. [The manual](../../docs/performance.md) has the current figures.

## The main job

```sh
make bench RATE=200000 DURATION=3m SERVER_CPUS=0-7 CLIENT_CPUS=8-23 BENCH_ARGS='--warmup 40s'
```

Each column is one run with default settings, on an otherwise idle virtual machine with 32 AMD EPYC cores. The 12 server
processes shared 8 of them. **The host's other tenants change the CPU time of a row by up to 80%**, and also take whole cores away (steal time).
No run had a wrong answer. Only the run at 260,000 rows/s had failed operations: 640, and it was seconds behind at its end.

| Offered rows/s | **80,000** | **200,000** | **200,000** | **230,000** | **260,000** | **300,000** |
| --- | --- | --- | --- | --- | --- | --- |
| Commit | `d11a510` | `6a7fb5a` | `d11a510` | `d11a510` | `d11a510` | `df50893` |
| Stolen cores, of 8 | 0.01 | not recorded | 0.6 | 0.4 | 0.6 | 0.05 |
| Rows/s written; seconds | 80,002; 210 | 200,003; 180 | 199,981; 180 | 234,731; 180 | 255,420; 180 | 300,076; 120 |
| Write p50; p99; p99.9, ms | 3.8; 14; 26 | 7.6; 43; 79 | 24; 74; 114 | 27; 3,987; 5,658 | 57; 4,238; 5,172 | 14; 71; 141 |
| Read p50; p99; p99.9, ms | 2.3; 9.2; 17 | 4.3; 19; 53 | 9.2; 42; 75 | 9.7; 2,338; 2,884 | 18; 3,041; 3,471 | 5.6; 42; 106 |
| Probed splits | 321 | 238 | 264 | 263 | 247 | 181 |
| Split stall p50; p99; max, ms | 8.2; 24; 29 | 12; 44; 59 | 33; 81; 84 | 37; 119; 159 | 48; 132; 145 | 20; 72; 88 |
| Files per region: start; middle; end | 4.0; 5.9; 6.2 | 5.9; 8.5; 8.0 | 10; 8.7; 9.3 | 12; 9.3; 10 | 12; 12; 14 | 7.2; 8.9; 8.4 |
| References | 38; 65; 80 | 0; 26; 18 | 1,001; 170; 519 | 1,250; 427; 659 | 1,083; 1,256; 1,917 | 330; 117; 159 |
| Garbage files | 31; 30; 20 | 13; 47; 25 | 10; 30; 9 | 2; 36; 4 | 12; 16; 21 | 3; 18; 33 |
| Server CPU, µs a row | 58 | 26 | 32 | 28 | 26 | 22 |
| Resident GiB, all servers | 6.9 | 9.6 | 9.1 | 9.5 | 9.4 | not recorded |

- **The highest rate that has held for 3 minutes within a p99 of 50 ms is 200,000 rows/s**, in one run of an earlier commit. That is about 2.8 times the closed-loop peak of HBase with fsync, and the target of 5 times is **missed**.
  All three long runs of `d11a510` above 80,000 rows/s met a busy host, and missed the limit.
- On a quiet host, 300,000 rows/s missed it by 21 ms. [The journal](../decisions/compaction-pacing.md) has the causes of the slow seconds.
- Files per region rise at first, and then level off, except in the run at 260,000 rows/s. Compaction bounds each region at 24 runs.
- At 80,000 rows/s, the p99.9 target of 50 ms is met. The p99 target of 10 ms is met in the [short runs below](#against-the-baseline), and **missed** for writes in the long one. The stall's target of about 10 ms is **missed**.
- The memory target of 6 GB at 80,000 rows/s is **missed**, because the heaps have [room for overload](../decisions/heap-sizing.md). At higher rates the block caches grow.

## A failure at peak load

One run of `d11a510` at 230,000 rows/s, where the 8 cores were about 87% busy. Each process was killed with SIGKILL, and started again after 3 s. Cells are the median and the
maximum of the one-second p99s, in ms. No operation failed, and the audit passed.

| period | seconds | writes | reads |
| --- | --- | --- | --- |
| Before | 11 | 63; 73 | 38; 52 |
| From the kill of a file server | 19 | 48; 93 | 29; 54 |
| From the kill of a region server | 4 | 267; 1,443 | 264; 1,309 |
| From that server's restart to the end of the run | 38 | 2,257; 5,268 | 1,590; 4,597 |

The region server's 58 regions were open again after 0.75 s. Its return cost more than its loss: the new JVM and the balancer's 74 moves had no CPU time to spare, and the load **had not caught up** by the end.
Run a cluster at a rate that it can hold without one server.

## Against the baseline

`bench local --cpus 0-7 -- --rate 80000 --vehicles 200000 --warmup 30s --duration 30s`, by turns, on an idle 32-core machine with the generator on 16 other cores. Cells are the
three runs. None had a failed operation or a wrong answer.

| measure | tag `baseline` | `c47020a` | ratio of the medians |
| --- | --- | --- | --- |
| Write p50, ms | 3.0; 2.9; 2.5 | 2.9; 3.0; 2.8 | 1.0 |
| Write p99, ms | 36; 80; 50 | 8.7; 9.7; 8.5 | 0.18 |
| Write p99.9, ms | 117; 121; 112 | 12; 17; 13 | 0.11 |
| Read p50, ms | 1.3; 1.3; 1.1 | 1.9; 2.0; 1.8 | 1.5 |
| Read p99, ms | 18; 23; 16 | 6.4; 6.7; 6.1 | 0.35 |
| Longest stall of 39 to 45 splits, ms | 55; 44; 111 | 13; 20; 11 | 0.25 |
| Server CPU per row, µs | 61; 60; 57 | 45; 47; 44 | 0.75 |
| Resident memory, GiB | 5.3; 5.4; 5.5 | 6.7; 6.7; 6.7 | 1.25 |

## Distance to the hardware limit

| resource | limit | use with splits, at about 300,000 rows/s |
| --- | --- | --- |
| CPU | The parts of a durable row, measured alone, sum to about 5.5 µs. 350,000 rows/s on 8 cores allows 23 µs | 22 µs a row, which fills 8 cores at 360,000 |
| A region server's event loop | One core | It runs 80% of the time, and waits for its core 7% |
| Disk | 1.1 GB/s of synced writes | 2.4 KB a row, which allows 450,000. A long run had slow periods at 750 MB/s |

| amplification, at 200,000 rows/s | factor |
| --- | --- |
| Bytes written to the disks, per byte of uncompressed rows. That is three replicas of the log, the flushes and the compactions | 5.6 |
| Disk space at the end of the run, per byte of uncompressed rows | 1.6 |
| The same, per byte of three replicas of the live files. The rest is logs, parents' files, garbage and recycled files | 1.3 |

Offered 430,000 rows/s for 70 s, the cluster fell 8 s behind, and no server failed. At low rates the cost is per message and per wake-up of a
thread, not per byte: each group commit is three sends, three writes and three syncs. [The journal](../decisions/cpu-scheduling.md) has the measurements.
Read-only workloads keep one core busy per region server, so run more region servers to use more cores.
