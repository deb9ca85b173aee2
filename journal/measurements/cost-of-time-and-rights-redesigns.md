# The cost of the redesigns of time, rights and coordinators

The redesigns, the rate limits and the metrics per table all added code to the path of a write. Three alternating pairs of runs compared `49631e61` with 0.3.0,
on an otherwise idle virtual machine with 32 AMD EPYC cores. No operation failed, and no run had a violation.

```sh
make bench RATE=80000 DURATION=30s SERVER_CPUS=0-7 CLIENT_CPUS=8-23 BENCH_ARGS='--vehicles 200000 --warmup 45s'
```

| measure | 0.3.0 | `49631e61` |
| --- | --- | --- |
| Server CPU, µs a row | 46.2; 48.4; 51.3 | 46.3; 49.9; 55.3 |
| Client CPU, µs a row | 17.7; 18.0; 19.6 | 17.9; 18.9; 21.0 |
| Write p99, ms | 9.4; 9.9; 12.5 | 9.6; 10.8; 13.8 |
| Read p99, ms | 6.6; 6.8; 8.0 | 6.5; 7.3; 9.1 |
| Split stall p99 of 33 to 50 splits, ms | 15.2; 16.5; 17.7 | 13.6; 12.3; 16.9 |
| Resident MiB, all servers | 6,637; 6,702; 6,779 | 6,675; 6,844; 6,837 |
| Seconds that the virtual CPUs waited for the host | 1.4; 0.4; 0.7 | 0.3; 0.4; 1.3 |

The ratio of the median server CPU times is 1.03. The time rose with every run, and the new code ran second in each pair, so the series cannot separate a cost of that size from drift.
One run beside other clusters and builds, with 38 s of stolen CPU time, took 82 µs a row. That suggested a regression, which the alternating runs did not confirm.

## Untried leads

- A split stall p99 of 7.8 s in a history with kills, pauses and partitions was neither explained nor compared with 0.3.0. The splits that met no fault had 1.4 s.
- The growth to five coordinators left no quorum for 70 s with TLS on 4 saturated CPUs. It may be the same reconnection loop as in any loss of a quorum.
- Writing one row to each of 40,000 new regions exceeded the client's timeout on 4 CPUs, also in 0.3.0. It completed on 8.
- No independent test has covered `TimestampExemptions`, the approval of coordinator snapshots after an upgrade, or the closing of connections whose authority is removed.
- The mutant patches all apply, but the whole set has not run since the redesigns.
