# What the fixes after 0.4.0 cost the main job

0.4.0 and commit `e8506b83` ran alternately, three times each, on a virtual machine with 32 AMD EPYC cores that ran nothing else. The runs were shorter and had fewer vehicles than the main job.

```sh
make bench RATE=280000 DURATION=2m SERVER_CPUS=0-7 CLIENT_CPUS=8-23 BENCH_ARGS='--warmup 40s --vehicles 50000'
```

| in the order of the runs | 0.4.0 | new | 0.4.0 | new | 0.4.0 | new |
| --- | --- | --- | --- | --- | --- | --- |
| Stolen CPU time, s | 154 | 84 | 6.3 | 2.3 | 0.6 | 0.5 |
| Server CPU time, µs a row | 23.4 | 22.8 | 22.1 | 20.0 | 17.6 | 17.5 |
| Generator and client CPU time, µs a row | 14.2 | 12.1 | 11.2 | 10.7 | 9.4 | 9.3 |
| Write p99, ms | 8,850 | 126 | 78 | 60 | 40 | 46 |
| Read p99, ms | 8,175 | 90 | 63 | 49 | 31 | 31 |
| Split stall p99, ms | 123 | 101 | 81 | 87 | 44 | 54 |
| Files per region: middle; end | 21.9; 25.2 | 15.8; 15.9 | 15.0; 15.9 | 15.7; 15.5 | 16.3; 15.6 | 16.0; 15.4 |

No operation failed, and no audit found a violation.

The host grew quieter throughout, which favours the new build as the second of each pair. So the series shows no gain, and could hide a cost of some percent. In the last pair, which had almost no stolen time, the CPU time was equal, and the write and split p99 were 14% and 23% higher. One pair cannot tell those from noise.
Only that pair held both p99 limits of 50 ms.

## With the later fixes

Commit `460ec083` also runs background threads at the nice value 5. The series was the same with `DURATION=1m`, on another such machine. No run had over 0.4 s of stolen CPU time.

| three runs each | 0.4.0 | new | ratio of the medians |
| --- | --- | --- | --- |
| Server CPU time, µs a row | 16.6; 16.7; 17.6 | 17.4; 17.0; 16.5 | 1.02 |
| Generator and client CPU time, µs a row | 8.9; 9.0; 9.8 | 9.7; 9.3; 8.7 | 1.03 |
| Write p99, ms | 48; 36; 38 | 41; 40; 35 | 1.06 |
| Read p99, ms | 29; 25; 29 | 30; 29; 26 | 1.01 |
| Split stall p99, ms | 72; 33; 43 | 40; 51; 39 | 0.92 |

Each median lies within the range of 0.4.0. All runs held both p99 limits, with no failed operation or violation. Runs of a minute do not show whether compactions keep up.

## With the clock barrier

In commit `dcaa2f50`, each write first waits for the clocks of its log's file servers. The series was the same with `DURATION=1m`, and no run had over 0.4 s of stolen CPU time.

| three runs each | 0.4.0 | new | ratio of the medians |
| --- | --- | --- | --- |
| Server CPU time, µs a row | 17.0; 17.3; 17.7 | 17.0; 17.9; 17.4 | 1.00 |
| Generator and client CPU time, µs a row | 9.1; 9.4; 9.4 | 9.5; 9.8; 9.3 | 1.01 |
| Write p50, ms | 15.5; 15.7; 16.2 | 17.2; 18.0; 17.5 | 1.12 |
| Write p99, ms | 44; 48; 38 | 44; 84; 101 | 1.9 |
| Read p50, ms | 11.0; 11.3; 11.3 | 6.9; 7.2; 7.0 | 0.62 |
| Read p99, ms | 31; 36; 27 | 21; 33; 26 | 0.85 |
| Split stall p99, ms | 62; 45; 39 | 57; 58; 54 | 1.27 |

**Two of the three new runs missed the write p99 of 50 ms at 280,000 rows/s.** The barrier is the likely cause, but it was not measured alone. No operation failed, and no audit found a violation. The highest rate that now holds 50 ms is unknown.

Commit `2740b118`, whose barrier also carries boot clocks, ran in the same way on a busier host. Again, two of its three runs missed 50 ms, and none failed an operation or an audit.

| three runs each | 0.4.0 | new | ratio of the medians |
| --- | --- | --- | --- |
| Stolen CPU time, s | 38; 65; 9.3 | 36; 11; 0.2 | |
| Server CPU time, µs a row | 19.7; 19.2; 17.7 | 19.4; 18.8; 16.6 | 0.98 |
| Generator and client CPU time, µs a row | 10.2; 10.1; 9.5 | 10.5; 9.9; 9.0 | 0.98 |
| Write p50, ms | 17.4; 17.6; 16.1 | 19.9; 18.9; 17.2 | 1.09 |
| Write p99, ms | 42; 48; 43 | 68; 64; 43 | 1.48 |
| Read p99, ms | 32; 39; 33 | 34; 28; 20 | 0.86 |
| Split stall p99, ms | 48; 59; 41 | 52; 73; 48 | 1.08 |

## Failovers

0.4.0 and commit `273554e3` ran alternately, three times each, with one trial per scenario and run. Each followed a run of the main job at 280,000 rows/s on the same machine.

```sh
taskset -c 0-15 bin/regionstore fault-test recovery --rate 80000 --trials 1 --scenarios \
  region-server-killed,region-server-paused,region-server-cut-off,master-killed-in-split,file-server-paused
```

| stall, ms | 0.4.0 | new | ratio of the medians |
| --- | --- | --- | --- |
| A region server is killed | 136; 140; 138 | 122; 125; 167 | 0.90 |
| A region server pauses | 199; 233; 261 | 174; 214; 277 | 0.92 |
| A region server is cut off | 398; 428; 663 | 409; 472; 491 | 1.10 |
| The master is killed in a split | 139; 189; 305 | 131; 202; 185 | 0.98 |
| A file server pauses | 13; 10; 26 | 20; 13; 32 | 1.48 |
| Stolen CPU time of both runs, s | 1.2; 0.7; 114 | 161; 0.5; 6.7 | |

The ranges overlap in every scenario, so three trials show no cost. The main job's audits of 29 million rows each found no violation. Its latencies were cut from the captured output.
