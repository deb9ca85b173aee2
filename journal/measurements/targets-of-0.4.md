# The targets of 0.4.0

Each target is **met**, **missed**, or **not reached**, which means that it was not built or not measured. Figures without a link to a final measurement are from the commit that built the feature.

## Losses and wrong answers

| target | result | figure and cause |
| --- | --- | --- |
| Remove the ten known losses, wrong answers and access holes | Met | What is undecidable stands as three limits in the README: a wrong time, two forms of timestamps in nanoseconds, and older coordinators without a witness |
| That work removes more main code than it adds | Missed | It is even: 4,722 lines added and 4,756 removed, or 66 more added with two borderline commits. The commits were model-labelled by subject. Refusing silent mistakes added 730 |

## Failures and restarts

The first three rows are from [one alternating series](failover-of-0.4.md).

| target | result | figure and cause |
| --- | --- | --- |
| A kill stalls for 300 ms | Missed | 273 and 469 ms, and 842 on a contended host. Deoptimization after the failed connections is the suspect |
| A machine fault, 500 ms | Met on an ordinary host | 206 to 459 ms, and once 1,054 on a contended one |
| With the leaders, 1 s | Met on an ordinary host | 485 to 609 ms, and once 1,720 on a contended one. No series had a partition |
| The same on five machines | Missed | [Five of eight held](combined-history-check.md#failover-on-five-machines). A kill took 416 ms, a power loss 649, and a healed partition 1,972, through an open bug |
| Rolling restart: no failure, and no second above 100 ms | Missed | No failure, but 0.9 to 1.4 s. [Safepoints cause false failovers](../decisions/restarts-under-load.md#safepoints-cause-false-failovers) |
| A server's return, 100 ms | Missed | 18, 174 and 331 ms in the final series. Cause unknown |
| Restart of all: serving in 6 s; p99 back in 25 s | Missed | 5.8 and 7.7 s; 56 s and over 60 s. Cold JVMs drain the backlog slowly |
| A slow server, 5 s | Met | 2 s in three runs |
| Overload: goodput of 90%; recovered in 5 s | Missed | 88 to 109%; 16 s, for an unknown cause |
| Six fault-test seeds pass | Missed | On the final servers, 8144 and 8145 passed and 9245 failed. Most earlier runs failed, as did the last runs of 5102 and 5103. [Merges meet outages](../bugs/stalls-in-long-fault-tests.md) that no failover shortens |
| 30 minutes of CPU contention, with no costly false failover | Missed | 6 false failovers in 17 minutes on 3 CPUs. Not repeated after later changes |

## Rate

| target | result | figure and cause |
| --- | --- | --- |
| Half the server CPU time a row, with no more in the client | Missed | [0.77, and 0.74 in the client](sustained-rate.md). The rest is [spread over many parts](../decisions/main-job-cpu-time.md) |
| 560,000 rows/s sustained, on two machines | Missed | 280,000, on one. 400,000 kept up, with a p99 of 76 to 1,123 ms |
| At 80,000: write p99 8 ms; split stall p99 10 ms | Missed | 12.3; 21.9 ms. Cause not isolated |
| Disk bytes written a row: 900 at the peak | Met | 777 to 853 |
| 1,000 at a low rate | Missed | 1,096 to 2,008. Cause not isolated |
| Single-row writes, half the CPU time | Missed | 0.87, in one pair of runs |
| 75% of the native rate through the gateway | Not reached | No sustained run. One profile shows 15 µs a row there |
| Cassandra in the comparison | Met | [3.9 times its peak](comparison-0.4.md), against one run without an fsync |
| Every named workload twice as fast as HBase | Not reached | The run timed out without a result. Three were at 1.2 to 1.9 times before |
| A ratio to the first working version | Met, with no gain | 0.76 to 1.45 in the short peak, with a write p99 of 38 to 60 ms against 93 to 133 |

## Scale

| target | result | figure and cause |
| --- | --- | --- |
| 100 servers on one machine: 40% of the CPU time a row | Missed | 76% warm, and 115% in the first minute, in one pair. [The cost is per message](../decisions/forwarded-appends.md) |
| 600 servers: write, read and stall p99 of 50, 25 and 50 ms | Missed | [232 to 278, 53 to 113 and 138 to 602 ms](full-size-run.md#the-third-run). It follows the worst machine's stolen CPU time and the evictions, also at half the density |
| A power loss with stale clients: no failure; 2 s | Missed | No failure; 4.0 s. The logs were not full |
| Master failover in 1 s | Missed | 0.8 to 1.2 s, in the second run |
| Cold start in 25 s | Missed | 26 s. In the second run, the master waited 10 s for file servers |
| Ten times the size: failover in 2 s | Met | [1.24 s](ten-times-the-design-point.md) |
| There: stall p99 50 ms; loop 30% busy | Missed | 196 ms, for an unknown cause; 62%, in sockets and commits |
| 800,000 rows/s at 100 ms; 85% scale-out; no eviction | Missed | 232 to 285 ms; 54 to 62%; 930, in the first run. Stolen CPU time is the suspect |

## Queries and storage

| target | result | figure and cause |
| --- | --- | --- |
| Latest rows: p99 25 ms; 100 ms through the gateway | Missed; met | [25.6 and 77 ms](../decisions/dashboard-queries.md#against-030), in one run on a busy machine |
| Aggregates ten times as fast | Missed | 4 to 6 times, over loopback. The profile is flat |
| `count` ten times as fast | Met | 0.7 to 46 ms, against a scan's 800 |
| An empty time range reads no block; a day of 100 costs 5% | Met | No read; 2% |
| An old get in 3 reads | Met | 3, in `HistoryReadTest` |
| A vehicle's day twice as fast | Missed | 1.3 times |
| 60, 15 and 45 bytes a row | Met | 59.9, 11.3 and 21.3 |
| Reads at most 10% slower than in row blocks | Missed | Protobuf values are 1.9 to 3 times slower, since a read parses every token. A full scan of fleet rows takes [0.78 of 0.3.0's time](../decisions/background-decoding.md) |
| 105 disk bytes a retained row | Missed | 103 to 111 during ingest, and 88.5 compacted. Recent files keep replicas |
| p99 within 50 ms during conversion and repair | Met | 15 to 34 ms |
| Repair of 20 TB in 6 hours | Missed | 5.7 to 6.6 hours, extrapolated from two short runs |

## Upgrades, backups, connectors and streams

[Interface throughput](interface-throughput.md) has the runs.

| target | result | figure and cause |
| --- | --- | --- |
| A rolling upgrade and downgrade between two real builds | Met | [No failed request](checks-of-0.4.md#the-rolling-upgrade), but at 500 rows/s instead of the main job's rate |
| Certificates, settings and coordinators change without a restart | Met | Except that a removed authority's server connections stay open |
| Backups scale at 85% of linear | Missed once | With 8 servers, the slowest of three backups was at about 70% |
| 80% of the object store's rate | Missed | 69% for a backup and 36% for a restore, on a shared disk |
| The main job's p99 within 50 ms meanwhile | Not reached | The machine was too busy for a result |
| A daily backup moves 5% | Missed | 4.1% on average, and 7.4% at worst |
| Bulk load at five times `import` | Missed | [2.8 to 3.2 times](../decisions/bulk-load.md). The builder writes sorted rows, from which servers write the store files. Spark does not use it |
| Kafka: 80,000 rows/s | Met for whole values; missed for ten fields | 106,000 to 174,000; 38,000 to 87,000, on 7 busy CPUs |
| Spark: 70% of the client's rate | Missed in two runs | 67 to 116% |
| Change stream: p99 100 ms; 25% more CPU time | Met | 33 to 52 ms; 3 to 10% |
| Replication lag of 1 s | Missed once | 244 ms, and 2.2 s at the end of a catch-up |
| Catching up at three times the rate | Missed | 1.8 times, with both clusters on 12 saturated CPUs |
| Bulk loads appear in the stream | Not reached | A table with a stream refuses them |

## Structure and the final checks

| target | result | figure and cause |
| --- | --- | --- |
| One weighted semaphore for five budgets | Missed | It replaces three. [Two have other rules](../decisions/weighted-semaphore-and-error-reasons.md) |
| A manual of 35,000 words | Met | About that many in `docs/`, from 52,700 with fewer features |
| A new reader follows every guide | Missed | [No example failed](manual-check.md), but the reader did not run upgrades, replication, the gateway, systemd or the rare recoveries |
| Histories with all features, and real power losses | Met | [No loss or wrong answer](combined-history-check.md). Time bounds failed in two of five runs |
| An hour's soak levels off | Missed | [No wrong result](soak-of-0.4.md), but three resources were still rising slowly |
| Upgrades, old data, outside APIs and promises | Met | [The checks](checks-of-0.4.md) found a possible loss in the Kafka sink and a wrong answer in the Spark source. Both are fixed |
