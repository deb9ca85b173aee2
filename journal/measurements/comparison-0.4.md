# Version 0.4 against HBase, Cassandra and the first working version

The plan was three alternating runs of every named workload against HBase and `7cceb033`, and of the fleet's peak against HBase, Cassandra and `5dea1aef`. Only part of the second half has figures.

## The named workloads: no figures

Three rounds of five to seven workloads each exceeded a timeout of 330 s, which was estimated at 250 s. The results were to be printed at the end of a round, so all were lost, and no time remained for another series.
**Print each result when it exists, and time one round before choosing a timeout.**

A profile of `large-values` on an overloaded machine showed no clear cause of its gap to HBase. The largest items were first-touch page faults, context switches, array copies and LZ4, each under an eighth of the samples outside the JIT compiler and the collector.
`time-ordered` was not profiled.

## The fleet's peak

`ff577447`, with `fleet --no-splits --closed-loop 256 --vehicles 20000 --warmup 5s --duration 10s`. [comparison.md](../../docs/comparison.md#method) has the layout. No run had a failed operation or a violation.

| system | run | rows/s | server µs a row | generator µs a row | write p99, ms | stolen CPU-seconds, of all 32 cores |
| --- | --- | --- | --- | --- | --- | --- |
| `ff577447` | 1 | 309,225 | 17.7 | 6.7 | 47 | 1.36 |
| `5dea1aef` | 1 | 213,015 | 24.5 | 7.0 | 123 | not recorded |
| `ff577447` | 2 | 223,410 | 24.8 | 9.0 | 60 | 7.59 |
| `5dea1aef` | 2 | 224,800 | 23.5 | 7.3 | 133 | not recorded |
| `ff577447` | 3 | 253,410 | 15.5 | 6.5 | 38 | 0.13 |
| `5dea1aef` | 3 | 334,900 | 15.5 | 5.2 | 93 | not recorded |
| `cassandra-periodic` | 1 | 64,980 | 113.1 | 11.2 | 176 | 0.13 |
| `hbase-hsync` | 1 | 38,870 | 151.0 | 49.2 | 332 | 0.43 |
| `hbase-hsync` | 2 | 38,750 | 123.0 | 49.1 | 218 | 0.13 |
| `hbase-hsync` | 3 | 41,075 | 118.3 | 46.3 | 296 | 0.20 |

- **The ratios to `5dea1aef` are 1.45, 0.99 and 0.76**, so this series shows no gain in the peak. Neither version saturated its cores: `ff577447` used 5.5, 5.5 and 3.9 of 8.
  So the rate was 256 operations divided by their latency. The other clusters' writes to the same disk, group commit's pacing and the short warm-up are possible causes, and none was tested.
- **HBase's generator was the limit**, at 1.9 of 2 cores.
- **Cassandra completed one of three runs** before the series ended at 320 s. With 32 operations in flight, its warm-up reached 49,000 rows/s after 12 s, and then stayed between 32,000 and 55,000 in the sampled seconds, without a trend.
- `cassandra-group` and `cassandra-batch` passed only a functional check with 300 vehicles. An earlier launcher with nearly the same settings gave them 10,000 to 13,000 rows/s on 8 cores of a busy host, not fully warm,
  and gave `periodic` 46,000 and 54,000. Each row blocks a thread until its fsync. Those figures probably understate Cassandra, so no ratio is published for them.
