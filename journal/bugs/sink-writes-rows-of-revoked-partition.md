# The Kafka sink swaps two records with the same key and timestamp

The manual stated it, as an effect of redelivery. A model's reading of the code found the cause, and a test with a real cluster showed the late write.

## Cause

A redelivery alone keeps the order. But a task that lost a partition went on retrying its rows, so an earlier record could replace a later one from the next owner. Letting [bulk rows outlast a backlog](bulk-writers-fail-under-rate-limit.md) would have removed the bound on that time.

## Fix

A revocation cancels the unacknowledged rows, and returns once each has an outcome. The task resends those of its other partitions.

Ordering records by their offset within the millisecond was rejected: the offset modulo 1,000 wraps, a table with millisecond timestamps has no room for it, and a redelivery after the upgrade would add a version.

## A paused worker

A worker that is paused beyond its session gets no revocation before it resumes. It then wrote the records that it had polled, and retried its buffer. With two real workers and a session of 6 s, 150 and 635 of 2,000 keys kept their earlier record under a rate limit, and 500 with a backlog. A pause during an outage of the cluster showed nothing in one run.

At first, `OwnershipGuard` noticed an interval of 3 s between Connect's calls of the task, by the monotonic or the wall clock. The client asks it just before it encodes each request, so queued rows and retries stop too. The task then commits the offsets before its unwritten records, which the broker accepts only from a member of the group, and resends after that. No key kept an earlier record in 4 runs with a rate limit or a backlog, two under each group protocol.

These were rejected, and not built:

- A check in `put` alone misses the rows that the client has queued.
- A poll proves no membership, because the consumer returns fetched records until a heartbeat has failed.
- A conditional write with the record's offset needs a further cell in each row, and a round trip per row.

## A worker that reaches no broker

Connect goes on calling such a task, which retried its buffer after its session had expired. With two real workers, a session of 6 s and a rate limit, 694 of 3,000 keys kept their earlier record.

A lease replaces the check of the interval, and covers the pause too. While a task has unwritten records, it repeats that commit once a second, and it sends nothing later than 5 s after the start of an accepted one. In the classic protocol a commit restarts the session, whose minimum is 6 s by default, and the other protocol's minimum is 45 s. The lease had been rejected for its cost. With it, the same run left no earlier record.

## An attempt whose connection has broken

Reading found it, and an independent model tester reproduced it too. A cancelled attempt had its outcome, "unknown", as soon as its connection broke or timed out, but a server still starts it until it expires: after 5 s, or after the operation timeout if it is large.
On real processes, a proxy held one request while its task restarted. The new task committed a later record after 7 s, and the released request replaced it.

The revocation now also waits until every attempt with an unknown outcome has expired, including those that failed before it. In the same run, the restart took 32 s, and the later record stayed.

## What remains

The pause can begin between the last check and the write to the socket. A request that is delayed in the network can also outlive a session without a revocation, if that is shorter than the lease plus the operation timeout: 35 s, against Kafka's default of 45 s. That follows from the timeouts, and was not run. [Other consumer settings](sink-late-request-outlives-membership.md) end a membership early too.
Both need a fencing token that the servers check, and the store has none for clients.

## Cost

A rebalance waits for attempts at an unresponsive server or on a broken connection, for at most the operation timeout. A task that writes makes one synchronous commit a second. It stops writing 5 s into an outage of its group's coordinator, or into a rebalance in which commits are refused, and then resends its buffer.
Each attempt of a row reads both clocks twice. [Slow commits stopped the sink](sink-writes-nothing-with-slow-commits.md), whose entry also has the throughput.

## Tests

`SinkTaskTest#writesNoRowAfterRevocation`, `#keepsLaterRecordOfNextOwnerAfterPauseOfWorker`, `#retriesNoRowAfterPauseOfWorker`, `#writesAfterPauseOnceBrokerHasConfirmedMembership`, `#keepsLaterRecordOfNextOwnerIfRunningWorkerReachesNoBroker` and `#revocationAwaitsExpiryOfAttemptThatHasFailedBeforeIt`, and `AbandonedCallTest#cancellationAwaitsExpiryOfAttemptWhoseConnectionHasBroken`.
`SinkTaskTest#keepsLaterRecordOfNextOwnerAfterPauseBetweenLastCheckAndSend` is an expected failure.
