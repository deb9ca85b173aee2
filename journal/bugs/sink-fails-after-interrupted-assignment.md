# The Kafka sink fails if a pause interrupts an assignment

An independent model tester found it. The [fix for skipped records](sink-skips-records-after-resume-in-rebalance.md) caused it: 29 tasks failed in 84 restarts under the eager protocol, while the connector was paused and resumed. The same tester suspected that such a partition is never committed.

## Cause

A wake-up during Connect's `onPartitionsAssigned` ends that callback, and the consumer repeats it without the new partitions. The task gets no `open`, so it could not tell where the partition began, or whether Connect had discarded its first records.
Connect also has no entry for it in `lastCommittedOffsets`, and ignores the task's offset for such a partition.

## Fix

After a revocation, the task drops the records of such a partition, reads its committed offset, and rewinds to that. Without a committed offset, it seeks out of range, so that the consumer applies its own `auto.offset.reset`.
A rewind creates Connect's entry. So every partition that delivers a record without an `open` is rewound, at least to that record.

The public API has no committed offsets. `WorkerConsumer` takes the consumer from the private field of `WorkerSinkTaskContext`, and a test checks that against the real class. Without the field, the task fails as before.

These were rejected by reading the source of Connect 4.4:

- The task has no address or credentials for a consumer of its own.
- A rewind to offset 0 would write the whole topic again, deleted rows included.
- The task remembers an offset only for partitions that it has owned.

The tester's script then lost no record and committed every offset, in 115 restarts with the eager protocol, 95 with the cooperative one, and 91 with `group.protocol=consumer`. No task failed with the first two. With the last, 59 failed, all in Connect's own `clearOffsets`.

## Cost

One request to the broker and one repeated fetch per interrupted assignment, and a dependence on that field.

## Tests

`SinkTaskTest#rewindsToCommittedOffsetAfterRevocationAndInterruptedAssignment`, `#resetsPositionWithoutCommittedOffsetAfterRevocationAndInterruptedAssignment`, `#rewindsToFirstRecordAfterInterruptedFirstAssignment` and `#findsConsumerInContextOfWorker`.
