# The Kafka sink skips 500 records if it is resumed during a rebalance

An independent model tester found it. Offset 2,000 was committed, and the table had 1,500 rows.

## Cause

A pause or resume wakes the consumer, so the commit of a revocation throws. Connect's `WorkerSinkTask` stores that exception, lets the same poll fetch records, and then throws it and drops them. The consumer's position has passed them.

## Fix

`RebalanceGuard` requests a commit at every revocation, and at each assignment until the next `put`. A `preCommit` before that `put` shows that a poll has failed. The task then commits nothing, and the `put` rewinds each partition to its committable offset.
The rewind waits for the `put` because only that proves that Connect has thrown its stored exception. Connect takes a rewind for a commit, which is why it goes to the committable offset and not to the delivered one.

If a wake-up makes Connect skip `open` after a revocation, the task [rewinds to the committed offset](sink-fails-after-interrupted-assignment.md).

## Failed attempts

The first fix paused every partition from `close` or `open` until the next `put`. Another independent model tester broke it twice:

- While a connector is being paused, `context.pause` leaves the consumer alone. With `group.protocol=consumer`, 5 records were lost in each of two runs.
- The pause ended only at the next `put`. After a resume of an idle connector, that took 51 s, against 2 s in 0.4.0.

The second fix rewound in `preCommit`. A third tester paused and resumed within one poll. The second wake-up then ends that poll, and the stored exception discards the next one, after the rewind: 84 of 83,040 records were lost in 147 task restarts.

A check for gaps in the offsets was rejected: compacted topics, transactions and filters all leave gaps.

With the rewind, both scripts pass. 68 task restarts with pauses under `group.protocol=consumer`, and 31 under the cooperative protocol, lost no record. In 34 of the former, Connect 4.4 failed the task with an `UnsupportedOperationException` of its own, as it does with the sink of 0.4.0.

## Cost

An idle task polls every 50 ms instead of once per commit interval, and each revocation adds a commit. The throughput was not measured again.

Before that rewind, such a partition failed the task. The third tester's script pauses the connector about eight times a second while tasks restart. In one run of 90 s per group protocol, no record was lost in 144 to 148 restarts. No task failed with the cooperative protocol, 27 with the eager one, and 125 with `group.protocol=consumer`. Some of the last were in Kafka's own `clearOffsets`, which had failed 98 in the tester's run.

## Tests

`SinkTaskTest#rewindsAssignedPartitionsIfNoPutFollowsRevocation`, `#rewindsNoPartitionIfPutFollowsRevocation` and `#resumesReassignedPartitionAfterBufferDrainsDuringRebalance`.
