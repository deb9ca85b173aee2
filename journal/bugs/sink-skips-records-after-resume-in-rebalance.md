# The Kafka sink skips 500 records if it is resumed during a rebalance

An independent model tester found it. Offset 2,000 was committed, and the table had 1,500 rows.

## Cause

A pause or resume wakes the consumer, so the commit of a revocation throws. Connect's `WorkerSinkTask` stores that exception, lets the same poll fetch records, and then throws it and drops them. The consumer's position has passed them.

## Fix

No poll that contains a rebalance returns records: `close` and `open` pause every assigned partition until the next `put`. Pausing only in `open`, as the tester tried, misses a cooperative revocation, after which the retained partitions deliver and `open` is not called.
The task remembers the partitions that it has paused, and `put` resumes them, because a wake-up can also make Connect skip `open`.

A check for gaps in the offsets was rejected: compacted topics, transactions and filters all leave gaps.

## Cost

An idle task polls every 50 ms instead of once per commit interval, and consumption resumes up to 50 ms after a rebalance. The throughput was not measured again.

## Tests

`SinkTaskTest#pausesAllPartitionsFromRebalanceUntilNextPut` and `#resumesReassignedPartitionAfterBufferDrainsDuringRebalance`.
