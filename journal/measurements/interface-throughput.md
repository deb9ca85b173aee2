# Throughput of the clients, connectors, streams and backups

Each interface was measured when it was built, on shared machines. A section names its version if that is earlier than 0.4.0. None was repeated on the final code.

## The Java client

One client sends 490,000 to 610,000 rows/s after warm-up, in batches of 50 rows of 434 bytes, plus one
12-row reverse scan per 20 rows. Its event loop is the limit, at 1.5 to 1.8 µs per row; use several
clients for more. `ClientBenchmark`, in the module's test sources, measures this against one loopback
server that stores nothing (version 0.1, AMD EPYC, 32 shared cores, Java 25). A cluster of many servers needs more
requests per batch.

## Import and export

500,000 rows of 414 bytes in 8 cells, on a local cluster of version 0.1 that shared 10 busy vCPUs with the client:

| operation | rows a second, in three alternating runs |
| --- | --- |
| `import big.csv --key-columns vehicle,time`, with a 256 MiB heap | 108,536, 117,721 and 131,715 |
| `BulkWriter`, from rows already in memory | 188,045, 114,471 and 157,586 |
| `export` as CSV, one run | 149,470 |

## The Bigtable gateway

`GatewayBenchmark`, in the `gateway-test` module, alternates between the two Java clients with 64
threads in a closed loop, on rows of one 400-byte cell. These are three runs of 5 s each against one
gateway of version 0.1, which had one event loop, after a run to warm it. Clients and cluster shared a virtual machine with 8 AMD EPYC cores. The
JIT compilers were still busy in the slowest run of gets.

| rows/s | native client | Google's client | ratio | gateway CPU per row |
| --- | --- | --- | --- | --- |
| Writes in batches of 50 | 319,000 to 373,000 | 185,000 to 206,000 | 0.55 to 0.59 | 3.6 to 3.7 µs |
| Gets | 38,000 to 52,000 | 7,700 to 15,500 | 0.20 to 0.34 | 49 to 192 µs |
| Scans of 12 rows | 475,000 to 501,000 | 134,000 to 169,000 | 0.27 to 0.34 | 3.9 to 4.9 µs |
| Scans of 2,000 rows | 3,476,000 to 3,525,000 | 801,000 to 852,000 | 0.23 to 0.24 | 1.2 to 1.3 µs |

In gets and short scans, Google's client spends about four times the gateway's CPU. Long scans can
saturate the event loop of their connection.

## The Kafka sink

```sh
scripts/maven -q test -Dquick -pl connectors/kafka -am -Dtest=SinkBenchmark
```

The benchmark fills eight partitions with JSON readings of about 434 bytes. It times four tasks from the connector's creation to its last commit, and then audits every row.
The broker, the worker and a local cluster of 48 regions, without TLS, share the CPUs.

| mapping | rows a second, in three alternating runs |
| --- | --- |
| Whole value | 106,128, 141,628 and 174,445 |
| Ten fields as cells | 37,735 (with cold JVMs), 75,453 and 87,264 |

These runs had 1,500,000 rows each (`-Dbenchmark.row-count`), on 7 vCPUs of a busy AMD EPYC machine.

## The Spark data source

```sh
scripts/maven -q test -Dquick -pl connectors/spark -am -Dtest=DataSourceBenchmark
```

The benchmark alternates between a local Spark session and the Java client, each with one thread per CPU, on rows of ten cells of 40 bytes. A local cluster shares the CPUs.

With 4,200,000 rows (`-Dbenchmark.row-count`) on 7 vCPUs of a busy AMD EPYC machine, the runs after the warm-up gave these rates. The third run was stopped before its one-column reads.

| job | Spark's rows a second | share of the client's rate |
| --- | --- | --- |
| Write | 144,679, 119,677 and 118,305 | 95%, 99% and 67% |
| Read all columns | 412,069, 600,969 and 521,630 | 103%, 100% and 107% |
| Read one column of a schema with ten | 482,819 and 723,514 | 68% and 91% |
| The same with `IS NOT NULL` | 669,218 and 921,751 | 95% and 116% |

## The migration from HBase

The [steps](../../docs/guides/hbase-migration.md) were tried with HBase 2.6.4 and Spark 4.3 on one machine, on 204,999 rows with binary keys and up to three versions. All 657,497 cells were equal afterwards.

## Change streams

Three pairs of `bench local --cpus LIST -- --rate 80000`, without and with `--change-stream`, had 30,000 or 50,000 vehicles and 2 splits a second. The servers had 8 vCPUs of a shared machine, and each measurement took 20 to 25 s.

| | without | with one consumer | target |
| --- | --- | --- | --- |
| From acknowledgement to the consumer, p99 | | 33, 52 and 38 ms | 100 ms |
| Server CPU time a row | 46.9, 41.8 and 41.0 µs | 51.5, 43.0 and 44.5 µs: 3 to 10% more | 25% more |
| Write p99 | 32, 18 and 22 ms | 28, 39 and 27 ms | |

The added cost is up to 5 µs a row, so it is a larger share where rows are cheaper. Runs this short include little concatenation of change files.

## Replication

`bench/run-replication` relays the link with a round trip of 80 ms, without congestion windows or loss, and cuts it for 20 s. These single runs had 12 vCPUs of a shared machine for both clusters, the load and the relay, with 1.4 to 2 splits a second.

| rows/s | lag, p99 (target: 1 s) | catching up, as a multiple of the ingest rate (target: 3) |
| --- | --- | --- |
| 80,000 | 244 ms | 1.8 |
| 80,000 | 2.2 s, measured while the catch-up ended | 1.9 |
| 40,000 | 291 ms | 2.7 |

**Catching up misses its target** there. The runs at 80,000 rows/s saturated those CPUs, with a write p99 of 250 ms. For the source, a replica is one more [consumer](#change-streams).

## Backups

These are the times of `backup create` and `backup restore` for 1,021 MiB in 96 files, in three runs each, without the command's 2 s of start-up.
A local cluster with 4 file servers and SeaweedFS shared one disk and 4 vCPUs of a busy machine.

| region servers | MiB/s per server | backup, s | restore, s |
| --- | --- | --- | --- |
| 2 | 8 | 64.3 to 67.9 | 64.0 to 64.4 |
| 4 | 8 | 32.3 to 34.7 | 32.1 to 32.4 |
| 8 | 8 | 18.1 to 23.5 | 17.2 to 17.8 |
| 8 | no limit | 9.8 to 11.3 | 8.0 to 9.6 |

For a table that keeps 100 days, a daily backup copied 2.2% of it and reread 1.9% on average, and moved at most 7.4%. That run had [time and sizes scaled down](../decisions/backup-jobs.md#incremental-backups).

The times for [the fleet's 100 days](../../docs/scaling.md), which are 125 TB, are calculated and not measured. The slowest of the three limits applies.

| limit | first backup | daily backup | restore |
| --- | --- | --- | --- |
| The default rate of 600 region servers | 52 minutes | 2 minutes | 52 minutes |
| 60 disks at 150 MB/s | 4 hours | 5 minutes | 12 hours |
| A link of 40 Gbit/s to the store | 7 hours | 17 minutes | 7 hours |
