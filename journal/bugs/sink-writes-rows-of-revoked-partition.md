# The Kafka sink swaps two records with the same key and timestamp

The manual stated it, as an effect of redelivery. A model's reading of the code found the cause, and a test with a real cluster showed the late write.

## Cause

A redelivery alone keeps the order. But a task that lost a partition went on retrying its rows, so an earlier record could replace a later one from the next owner. Letting [bulk rows outlast a backlog](bulk-writers-fail-under-rate-limit.md) would have removed the bound on that time.

## Fix

A revocation cancels the unacknowledged rows, and returns once each has an outcome. The task resends those of its other partitions.

Ordering records by their offset within the millisecond was rejected: the offset modulo 1,000 wraps, a table with millisecond timestamps has no room for it, and a redelivery after the upgrade would add a version.

## A paused worker

A worker that is paused beyond its session gets no revocation before it resumes. It then wrote the records that it had polled, and retried its buffer. With two real workers and a session of 6 s, 150 and 635 of 2,000 keys kept their earlier record under a rate limit, and 500 with a backlog. A pause during an outage of the cluster showed nothing in one run.

`OwnershipGuard` notices an interval of 3 s between Connect's calls of the task, by the monotonic or the wall clock. The client asks it just before it encodes each request, so queued rows and retries stop too. The task then commits the offsets before its unwritten records, which the broker accepts only from a member of the group, and resends after that. No key kept an earlier record in 4 runs with a rate limit or a backlog, two under each group protocol.

These were rejected, and not built:

- A check in `put` alone misses the rows that the client has queued.
- A poll proves no membership, because the consumer returns fetched records until a heartbeat has failed.
- A commit every few seconds, as a lease, would stop the writes whenever the group's coordinator is unavailable.
- A conditional write with the record's offset needs a further cell in each row, and a round trip per row.

## What remains

The pause can begin between that check and the write to the socket. A worker that runs, but reaches no broker for a whole session, also goes on retrying its buffer. The first needs a fencing token that the servers check, and the store has none for clients. The second needs that, or the rejected lease.

## Cost

A rebalance waits for attempts at an unresponsive server, for at most the operation timeout. After an interval of 3 s, the writes wait for one commit, and so for the broker. Each attempt of a row reads both clocks twice. The throughput was not measured again.

## Tests

`SinkTaskTest#writesNoRowAfterRevocation`, `#keepsLaterRecordOfNextOwnerAfterPauseOfWorker`, `#retriesNoRowAfterPauseOfWorker` and `#writesAfterPauseOnceBrokerHasConfirmedMembership`. `#keepsLaterRecordOfNextOwnerAfterPauseBetweenLastCheckAndSend` and `#keepsLaterRecordOfNextOwnerIfRunningWorkerReachesNoBroker` are expected failures.
