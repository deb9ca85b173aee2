# What the fixes after 0.2.0 cost the main job

Release 0.2.0 (`ba72e4c3`) and `0d822a6a`, which has most of the fixes, ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores.

```sh
make bench RATE=80000 DURATION=30s SERVER_CPUS=0-7 CLIENT_CPUS=8-23 BENCH_ARGS='--vehicles 200000 --warmup 35s'
```

| measure, in three runs | 0.2.0 | with the fixes |
| --- | --- | --- |
| Write p99, ms | 16.5, 10.4, 11.0 | 8.8, 10.4, 9.1 |
| Read p99, ms | 7.6, 6.8, 6.9 | 6.0, 6.6, 6.2 |
| Longest split stall, ms | 12.7, 14.2, 15.8 | 15.4, 12.5, 12.5 |
| Server CPU, µs a row | 44.1, 44.6, 45.4 | 42.5, 44.1, 44.2 |
| Resident MiB, both masters | 274, 274, 273 | 325, 329, 315 |
| Resident MiB, all servers | 6,598, 6,607, 6,610 | 6,656, 6,668, 6,675 |

No run had a violation or a failed operation. The only cost that these runs show is about 50 MiB in the masters, which now use G1.
The runs are too short to count as sustained, and neither 400,000 rows a second nor the gateway was measured.

## After the fixes for restored coordinators and full disks

The same command compared 0.2.0 with `67f9ccb7`. The host was busy during the first run of 0.2.0, whose CPUs waited for 105 s in all.

| measure, in three runs | 0.2.0 | with the fixes |
| --- | --- | --- |
| Write p99, ms | 30.2, 9.5, 12.7 | 11.1, 10.6, 9.6 |
| Read p99, ms | 14.6, 6.1, 7.4 | 7.3, 6.8, 6.3 |
| Longest split stall, ms | 29.8, 12.1, 15.2 | 11.6, 13.3, 16.2 |
| Server CPU, µs a row | 52.5, 43.9, 47.3 | 47.2, 48.1, 46.4 |
| Resident MiB, all servers | 6,570, 6,577, 6,613 | 6,704, 6,818, 6,690 |

No run had a violation or a failed operation.

## After the fixes for large rows and clocks

The same command compared 0.2.0 with `d9108b09`, which adds a pass over each entry's mutations, and catalog writes per log segment.

| measure, in three runs | 0.2.0 | with the fixes |
| --- | --- | --- |
| Write p99, ms | 13.9, 11.7, 9.6 | 11.1, 10.2, 10.1 |
| Read p99, ms | 8.4, 7.4, 6.3 | 7.2, 6.7, 6.5 |
| Longest split stall, ms | 16.4, 13.2, 14.6 | 37.1, 9.6, 10.0 |
| Server CPU, µs a row | 46.8, 47.4, 42.9 | 49.8, 47.6, 45.9 |
| Resident MiB, all servers | 6,503, 6,582, 6,573 | 6,684, 6,701, 6,781 |

No run had a violation or a failed operation. Each run with the fixes took 0.4 to 7% more CPU time than the run before it, which is within the spread of either version.

## At 400,000 rows a second

0.2.0 and `67f9ccb7` ran alternately on another such machine.

```sh
make bench RATE=400000 DURATION=3m SERVER_CPUS=0-7 CLIENT_CPUS=8-23 BENCH_ARGS='--warmup 60s'
```

| measure, in three runs | 0.2.0 | with the fixes |
| --- | --- | --- |
| Rows/s written | 397,796; 399,982; 399,994 | 399,935; 383,519; 400,015 |
| Write p50, ms | 136; 13; 12 | 30; 319; 17 |
| Write p99, ms | 7,122; 538; 144 | 2,447; over 1% failed; 281 |
| Failed writes | 7,782; 0; 0 | 0; 37,591; 0 |
| Failed reads | 19,466; 0; 0 | 0; 93,989; 0 |
| Split stall p99, ms | 449; 463; 103 | 132; 368; 212 |
| Server CPU, µs a row | 18.6; 17.2; 17.2 | 18.6; 19.3; 18.2 |

Neither version sustained the rate within a p99 of 50 ms. Eight cores allow 20 µs a row, and 0.2.0 needed over 17 on this host, against 14 on the host of the published runs.
The failures were counted at the end of the two runs that ended with a backlog of seconds. Each audit covered over 105 million rows, and found no violation.

The median CPU time of a row is 8% higher with the fixes. The ranges overlap, so three runs do not establish that figure, but this close to saturation a few percent decide the tail.
No profile was taken, and the highest sustained rate of the fixed code is unknown.
