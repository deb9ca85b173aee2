# The Kafka sink skips 500 records if it is resumed during a rebalance

An independent model tester found it. Offset 2,000 was committed, and the table had 1,500 rows.

## Cause

A pause or resume wakes the consumer, so the commit of a revocation throws. Connect's `WorkerSinkTask` stores that exception, lets the same poll fetch records, and then throws it and drops them. The consumer's position has passed them.

## Fix

Every revocation requests a commit. If `preCommit` then comes before the next `put`, the poll has failed, and the task rewinds each assigned partition to the offset that Connect has delivered.
Connect takes a rewind for a commit, so the task keeps returning its own offset for such a partition, also after its revocation.

## Failed attempts

The first fix paused every partition from `close` or `open` until the next `put`. Another independent model tester broke it twice:

- While a connector is being paused, `context.pause` leaves the consumer alone. With `group.protocol=consumer`, 5 records were lost in each of two runs.
- The pause ended only at the next `put`. After a resume of an idle connector, that took 51 s, against 2 s in 0.4.0.

A check for gaps in the offsets was rejected: compacted topics, transactions and filters all leave gaps.

With the rewind, both scripts pass. 68 task restarts with pauses under `group.protocol=consumer`, and 31 under the cooperative protocol, lost no record. In 34 of the former, Connect 4.4 failed the task with an `UnsupportedOperationException` of its own, as it does with the sink of 0.4.0.

## Cost

An idle task polls every 50 ms instead of once per commit interval, and each revocation adds a commit. The throughput was not measured again.

## Tests

`SinkTaskTest#rewindsAssignedPartitionsIfNoPutFollowsRevocation`, `#rewindsNoPartitionIfPutFollowsRevocation` and `#resumesReassignedPartitionAfterBufferDrainsDuringRebalance`.
