# The Kafka Connect sink

Readings arrive through Kafka, and every team had to write its own consumer. The sink must not commit an offset before its row is
acknowledged, must leave the same cells after a redelivery, and should reach 80,000 rows/s with four tasks.

## Offsets and backpressure

The choices follow from `WorkerSinkTask` of Kafka 4.4. The rejected options were read about there, and not built.

| option | assessment |
| --- | --- |
| `mutateBatch` in each `put` | One round trip per poll of 500 records, so four tasks need a latency below 25 ms, and every split stalls its task |
| A blocking `BulkWriter`, and `flush` in `preCommit` | An outage blocks the consumer's thread. An exception from `preCommit` rewinds to the last commit, which is 60 s of records by default |
| `RetriableException` while the buffer is full | Connect logs an error for each. When a partition is revoked, it drops that partition's undelivered records, but keeps their offsets in `origOffsets`, so the offsets that `preCommit` receives cannot be trusted to be delivered ones |
| Always accept the batch, and pause the partitions | Chosen. `preCommit` returns the lower of the delivered offset and the first buffered one. That also commits records that a transformation has dropped |

Pausing had a defect in its first version. If the buffer drained during a rebalance, the task resumed its assignment, which was empty.
Connect then paused the reassigned partitions again, and the task stayed `RUNNING` without consuming. A run with two workers stopped at
22,017 of 41,000 rows. `open` now resumes. `SinkFaultTest` had stalled once after its restart of the worker, probably for this reason, but that run's log was not kept.

Connect awaits the dead-letter producer before it calls `preCommit`, not after. A record that the task reported inside `preCommit`
could be committed before its dead letter is durable. So only `put` reports, and a rejected row holds its offset back until then.

After a retryable failure, the task resends its whole buffer in order. Resending only the failed rows would let one replace a later,
acknowledged record with the same key and timestamp. `SinkTaskTest` has that case.

The buffer counts the estimated heap of the converted records, not the bytes of their mutations. It keeps the records for the
dead-letter topic, and a mapping may store one small field of a large record.

## Mapping

- Every cell has an explicit timestamp, from a field or from the record. A server's timestamp would add a version per redelivery.
- Tombstones do not delete. A delete here removes whatever exists when it is applied, so a late one from a task that has lost its partition could remove a later row for good.
- `regionstore.family` is required. Finding a table's only family takes a request, and a task that throws in `start` stays failed until an operator restarts it.
- Values are text, as `import` stores them, so that both produce the same rows and one Spark schema reads them.

## Throughput

`SinkBenchmark`, with 1,000,000 rows per run. The broker, the worker and the whole cluster shared 3 vCPUs of a busy machine.

| mapping | rows/s | worker CPU per row |
| --- | --- | --- |
| Whole value | 101,576, 91,289, 102,487 | 9.0, 9.1, 8.4 µs |
| Ten fields | 37,950, 54,970, 73,206 | 25.4, 18.7, 14.6 µs |

The rate with fields was still rising, probably because the JIT compiler had to share those CPUs. On 7 vCPUs, with 1,500,000 rows,
whole values reached 106,128, 141,628 and 174,445 rows/s. Fields reached 37,735, 75,453 and 87,264, at 40.6, 23.6 and 22.8 µs per row,
so that mapping does not hold 80,000 rows/s on this machine. It has not been profiled.

## Untried

- One unavailable region stops a whole task once its buffer is full. Every partition holds keys of every region, so a buffer per partition would gain little.
- A converter that slices the JSON text would avoid `JsonConverter`'s tree and map, and would keep the digits of numbers as written.
- Binary key parts, as `bench fleet` uses them. Today such a key must arrive whole, as the record's key.
