# The sustained rate of 0.4.0

**Question.** Runs of 20 s kept up with 480,000 rows/s, but a sustained rate needs three consecutive runs of at least 3 minutes with a p99 within 50 ms. Which rate passes?

## 280,000 rows/s passes

Commit `0aa7f8d6` and release 0.3.0 ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores. Each run had a new cluster.

```sh
taskset -c 8-23 bin/regionstore bench local --cpus 0-7 -- --rate 280000 --duration 3m --warmup 50s --vehicles 50000
```

| measure | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| Write p50, ms | 16.1; 15.5; 15.7 | 9.0; 8.4; 8.6 |
| Write p99 | 39.2; 33.2; 37.1 | 39.4; 31.9; 86.4 |
| Write p99.9 | 136; 49; 55 | 64; 67; 374 |
| Read p50 | 11.4; 11.1; 11.2 | 4.3; 4.1; 4.2 |
| Read p99 | 28.8; 24.6; 28.8 | 27.0; 21.1; 45.2 |
| Splits | 291; 288; 290 | 249; 244; 246 |
| Split stall p99, ms | 64; 35; 48 | 44; 42; 170 |
| Server CPU, µs a row | 17.8; 16.5; 17.1 | 23.2; 22.3; 22.0 |
| Generator and client CPU, µs a row | 9.6; 8.9; 9.5 | 13.5; 12.8; 12.7 |
| Files per region: start to end | 14.0 to 16.7; 14.0 to 16.9; 14.0 to 16.6 | 13.4 to 16.2; 15.1 to 16.5; 14.4 to 16.2 |
| References: middle to end | 1,174 to 598; 1,132 to 454; 1,084 to 480 | 1,077 to 424; 922 to 447; 941 to 692 |
| Seconds for which the CPUs waited for the host's | 1.3; 1.0; 1.3 | 40; 3.0; 2.1 |

Each audit read 65 million rows. No operation failed, and no result was wrong.

- The CPU ratio is 0.77 in these runs and 0.88 in the short ones below. The probable cause is that merges, which became cheaper, are a larger part of a longer run.
- Files per region rose by a fifth in both versions. Three minutes do not show their plateau.
- The latency limit is met, but not by a wider margin than in 0.3.0: the longer commit interval spends the saved CPU time's latency.

## 400,000 rows/s does not

Three runs of 3 minutes at commit `a8a78738` kept up with the rate, at a write p99 of 76, 448 and 1,123 ms. No rate between the two was tried.
At 80,000 rows/s, that commit had a write p99 of 12.3 ms and a split stall p99 of 21.9 ms.
In `overload@3`, its goodput was 109%, and it took 16 s to recover.

## Short runs

Commit `961956dc` and release 0.3.0 ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores and one disk.
All settings were the defaults. The 12 server processes shared 8 cores, where each region server's event loop was pinned to one, and the generator had 16 others.
No operation failed, and no result was wrong. The host's other tenants can change the CPU time of a row by a third or more.

```sh
make build
bin/regionstore cluster start --cpus 0-7
bench="taskset -c 8-23 bin/regionstore bench fleet --clients 8 --vehicles 50000 --server-pids $PIDS"  # from `cluster status`
$bench --rate 280000 --warmup 40s --duration 20s
$bench --rate 480000 --warmup 8s --duration 14s
```

| measure | this version | 0.3.0 | ratio of the medians |
| --- | --- | --- | --- |
| **280,000 rows/s** | | | |
| Server CPU, µs a row | 18.5; 17.3; 19.0 | 21.0; 21.5; 20.6 | 0.88 |
| Generator and client CPU, µs a row | 9.4; 9.3; 9.6 | 12.5; 12.8; 11.8 | 0.75 |
| Write p50, ms | 16; 15; 17 | 8.1; 8.4; 7.6 | 2.0 |
| Write p99, ms | 41; 43; 42 | 64; 31; 37 | 1.14 |
| Read p99, ms | 30; 32; 32 | 45; 20; 22 | 1.44 |
| Longest stall of about 40 splits, ms | 75; 32; 41 | 50; 48; 40 | 0.86 |
| Disk bytes written a row | 820; 830; 820 | 830; 850; 870 | 0.97 |
| **480,000 rows/s** | | | |
| Server CPU, µs a row | 11.4; 11.4; 13.0 | 13.6; 15.1; 13.3 | 0.84 |
| Generator and client CPU, µs a row | 7.9; 8.2; 8.8 | 10.9; 12.8; 10.9 | 0.75 |
| Write p99, ms | 60; 65; 160 | 106; 1,008; 74 | 0.62 |
| Read p99, ms | 47; 55; 148 | 91; 1,109; 58 | 0.61 |

- The targets of half of 0.3.0's CPU time and of 560,000 rows/s are **missed**.
- The second rate ran on a new table in the same processes. Its rows are cheaper partly because the code was compiled, and because fewer merges were due. Longer runs also write more bytes a row.
- Above about 55,000 rows/s a shard, a server commits every 8 ms and its clients send every 4 ms. That saves CPU time, and [doubles the median latency](../decisions/throughput-mode.md).
- 200,000 single-row writes a second took 0.87 of 0.3.0's server CPU time, in [one pair of runs](../decisions/main-job-cpu-time.md#single-rows) on a busy machine. The target is half.
- The gateway's share of the native rate, and latency at 80,000 rows/s, have no figures for this version. [The journal](../decisions/peak-rate.md) has the latency of earlier ones.

### Where the time goes

The medians at 280,000 rows/s, from the kernel's counters for each thread:

| µs a row | this version | 0.3.0 |
| --- | --- | --- |
| Region servers | 11.6 | 12.8 |
| File servers | 2.9 | 3.1 |
| Coordinators and masters | 1.7 | 1.9 |
| JIT compilers, in a process's second minute | 1.5 | 1.9 |
| Garbage collectors | 0.3 | 0.3 |

The parts of a durable row, measured alone with LZ4, sum to about 5.5 µs. The disk takes 1.1 GB/s of synced writes, of which this rate uses a fifth.
[The journal](../decisions/main-job-cpu-time.md) divides the rest. At low rates the cost is per message and per wake-up of a thread, not per byte.

Run a cluster at a rate that it can hold without one server: [the return of a server](../decisions/slow-servers.md#measurements) to saturated survivors has cost seconds of latency.
