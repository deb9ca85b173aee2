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
