# The Kafka sink swaps two records with the same key and timestamp

The manual stated it, as an effect of redelivery. A model's reading of the code found the cause, and a test with a real cluster showed the late write.

## Cause

A redelivery alone keeps the order. But a task that lost a partition went on retrying its rows, so an earlier record could replace a later one from the next owner. Letting [bulk rows outlast a backlog](bulk-writers-fail-under-rate-limit.md) would have removed the bound on that time.

## Fix

A revocation cancels the unacknowledged rows, and returns once each has an outcome. The task resends those of its other partitions.

Ordering records by their offset within the millisecond was rejected: the offset modulo 1,000 wraps, a table with millisecond timestamps has no room for it, and a redelivery after the upgrade would add a version.

## What remains

A worker that is paused beyond its session timeout writes the records that it has already polled when it resumes. Nothing in the store can tell that it has lost the partition.

## Cost

A rebalance waits for attempts at an unresponsive server, for at most the operation timeout.

## Tests

`SinkTaskTest#writesNoRowAfterRevocation`.
