# Independent checks of 0.4.0: upgrades, outside APIs, bulk load and promises

A model that wrote none of this code used it through the command line, the Java client and the gateway, on local clusters of separate processes.
Each cluster had three CPUs of a saturated machine, so no time here is a figure of the product. Each check ran once, unless a count is given.

## What was found

| defect | evidence | result |
| --- | --- | --- |
| The Kafka sink could commit the offsets of unacknowledged rows | Reading `WorkerSinkTask` of Kafka 4.4. **No worker was made to do it** | Fixed: `preCommit` omits closed partitions (`SinkTaskTest`) |
| After a bulk load of 100 values of 4 MiB, a load of one 14-byte row was refused | The row limit added up the largest rows of 25 disjoint files | Fixed: only files that cover one key add up (`BulkLoadTest`) |
| A load with explicit timestamps needed a confirmed time | Reading `LoadHandler` | Fixed by its author |
| One invalid timestamp stopped `import --bulk` without a line number, where `import` skips the record | Comparing both on 11 files | Fixed by its author |
| `import --bulk` fails if the records of one key exceed 32 MiB, although only one version remains | 40,000 records of 1 KB | Now a stated limit |
| `ExecuteQuery` with the deprecated field `query` reported a query of 0 bytes | A gRPC stub | It is `UNIMPLEMENTED`, and names `PrepareQuery` |
| With time buckets, `COUNT(*)` summed to 5,372 over 4,820 rows | A row counts in each bucket that has one of its cells | Intended, and now in the manual |
| The gateway accepts a `start_time` in the future, or from before the stream | Bigtable's API definition forbids both | Now in the manual |

The Kafka case needs a pause or stop of the task during a rebalance, while rows are unacknowledged. The commit of the revocation then throws `WakeupException`, so Connect keeps the partition's offsets.
When the task stops, Connect passes them to `preCommit` again, and the buffer no longer held them back.

## Outside APIs

| code | compared with | result |
| --- | --- | --- |
| Kafka sink | The sources of `connect-runtime` 4.4.0 | The defect above |
| `ReadChangeStream` | `bigtable.proto`, and the state machine and resumption of Google's Java client 2.60.0 | 735 comparisons were equal: a replay of 1,115 changes against `export`, random partitions and time bounds, and resumption from the tokens of changes. The table had splits and range deletes |
| `ExecuteQuery` | That client's result merger and plan refresh | 400 random queries and 359 resumptions matched a model. Of 22 unusual queries, each was right or rejected |
| S3 | The sources of `aws-xml-protocol` 2.59.7, the bytecode of that SDK's paginators, another version's `LegacyMd5Plugin`, and excerpts of S3's documentation on conditional writes, `CompleteMultipartUpload` and `DeleteObjects`. **Read only: nothing ran against S3** | No loss found. The SDK raises an error inside a 200 response, both listings follow their tokens, 409 and 412 are retryable, and a deletion has at most 1,000 keys and checks each one's error. Prefixes allow no character that needs XML escaping. Versioned and directory buckets are now in the guide. The SDK's backoff, part size limits and KMS permissions were not compared |
| Spark | The sources of `spark-sql` and `spark-sql-api` 4.3.0 (filter translation, residual filters, collations, scan reuse, the write task, decimals), and older versions of `DataWriter` and `BatchWrite` | One wrong answer, reproduced: `key > string(X'6280') OR key > string(X'62ff')` omitted a row, and a similar `AND` returned an extra one. Spark converts both literals to one string, and maps residual filters back by equality. Such a query now fails and names `BINARY`, which is exact. Rounded decimals and nondeterministic keys in repeated tasks are now in the guide. The conversion of timestamp literals was not compared with this version's source |
| `import` | 73 variants of a CSV file and 51 of a JSON Lines file | No misread. 61 gave the reference result, 18 were rejected with exit status 1, and 45 stored their changed values as written |

The S3 and Spark rows come from a second model's reading. The first reading of the Spark code had missed that wrong answer.

## Upgrades that stop the cluster

Each old release wrote a table of 41,000 rows with versions, a split and unflushed rows. From 0.2.0 on, it also made a range delete, a snapshot, a backup and a dropped table.
The upgrade followed the changelog. Every `export` was compared byte by byte with the old release's own: after the start, after finalization and compaction, and of the clone, the undropped table, and the restores of the old backup and its increment.

| from | to | exports | 0.3.0's `bench fleet` at 2,000 rows/s throughout |
| --- | --- | --- | --- |
| 0.1.0 | `0aa7f8d6` | 2 equal | |
| 0.2.0 | `0aa7f8d6` | 6 equal | |
| 0.3.0 | `0aa7f8d6` | 7 equal | 437,222 rows audited, no violation. 1,920 operations failed |
| 0.3.0 with TLS, a gateway and both removed settings | `6c83d704` | 7 equal | 419,340 rows audited, no violation. 3,726 operations failed |
| 0.3.0 | The tarball of `54ea71bd`, with its ahead-of-time cache | 7 equal | 457,655 rows audited, no violation. No operation failed |

The stop and start took 42, 51 and 15 s in the three runs from 0.3.0. The first two exceed the client's timeout of 30 s. `StoredDataTest` passed too.

## The rolling upgrade

The first run of `scripts/test-rolling-upgrade` had started from `304635e7`. That commit cannot be a release, because level 3 gained replication after it. So `0aa7f8d6` became 0.4.0-rc1, and bulk load got level 4.
The test now runs the mixed state at level 3, compacts with each build, checks the gate of bulk load, and starts each role of the old build after the finalization.

| new build | result at 500 rows/s |
| --- | --- |
| `0aa7f8d6` with a dummy feature at level 4 | **Failed, through a wrong assumption of the test.** It expected `cluster start` to fail for an old coordinator. That command does not wait for a coordinator, which exits once it has joined the quorum and read the level. The test now waits for the exit |
| `6c83d704` | No failed operation, and no violation in 462,435 rows. All four roles were refused |
| `54ea71bd`, after the code freeze | The same, in 403,012 rows |

Whether the kill of the master falls within the finalization is still not recorded.

## The tarball and the demo

Both ran on `54ea71bd`, with the servers and the client together on six CPUs that low-priority work shared. `make test` was not run.

- From the unpacked tarball, through a symbolic link, `bench fleet --rate 80000 --vehicles 50000 --warmup 40s --duration 60s` held 80,006 rows/s with 100 splits. No operation failed, and 9,425,337 rows had no violation.
  The write p99 was 77 ms, which is **above the limit of 50 ms**. The read p99 was 50 ms, and that of a split's stall 73 ms.
- In a clone that had built the tarball, `make demo` audited 280,078 rows without a violation.

## Bulk load

No check found a loss or a wrong answer.

| check | result |
| --- | --- |
| For 200 s, four threads mixed 1,232 load files and 409 repetitions with puts and deletes on interleaved keys. Meanwhile 69 splits, 61 merges, 36 moves, 10 kills and 2 pauses | 97,235 comparisons with a model were equal, including a clone and a restored backup |
| 400,000 unsorted records with duplicates, with TLS and two shards | Equal to a model, also under a rate limit |
| SIGKILL of the command, a later put, and a repetition with `--load-id`, while the table split | Equal, and the put stayed |
| 500 truncated files, and 500 with a flipped bit | All rejected |
| 500 files with a flipped bit and a corrected checksum | 308 rejected and 192 loaded. The table stayed readable, and compacted to the same rows |
| No right, `read` only, another table's right, the metadata table, a change stream, level 3, and a full temporary directory | Refused with the cause |
| A drop and recreation, or a new change stream, during a load | The load stopped, and no row reached the new table or bypassed the stream |
| Expired rows, then a longer age limit, then another load | The first rows stayed expired, and the second load's were visible |

Full file servers and partitions were not tried.

## Promises

The manual was compared with that of 0.3.0, and with a list of the promises of 0.2.0. No metric was removed and no default changed. The two removed settings are in the changelog.

- The shortening had dropped about 40 statements that still hold, such as the atomicity of `ModifyColumnFamilies` and the isolation of backups. They are back, from the earlier text and without a new test of each.
- Two narrower promises were not stated: `put` and `import` reject timestamps in seconds and milliseconds in any family, and the time bounds need all but three shards of an erasure-coded file.

## Reproductions of earlier bugs

All 99 ran once on `0aa7f8d6`, at low priority, and 94 held as they were. They were not repeated on a later commit.

| reproduction | cause | with an adapted copy |
| --- | --- | --- |
| An increment of an expired counter after an overnight stop | Refused by design: the script fakes only the wall clock, so the downtime is unconfirmed | |
| A flipped bit in a coordinator's snapshot | Its set-up failed, because an idle minute no longer makes the 500 transactions that force a snapshot | Held, with a load in that time |
| A revocation at a partitioned gateway | Its set-up failed, because its proxies omit the coordinators' fourth port | Held, with that port |
| The right to delete a range | It reads a page of the manual that has moved | Held |
| Splits after a restart with 40,000 regions | **No verdict.** Creating 812,871 file references took almost all of its 420 s on the shared CPUs | Not repeated |
