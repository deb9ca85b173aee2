# The Kafka sink writes nothing while commits are slow

**Found by** an independent model tester, on real processes. It was a regression of [the lease](sink-writes-rows-of-revoked-partition.md), and never released.

**How it showed.** A proxy delayed the broker's responses by 3.2 s, and the sink wrote 0 of 20,000 rows in 39 s. Before the lease, it wrote all in 37 s. With 1.1 s, it wrote 15,986 in 44 s, against all in 13 s.

**Cause.** A commit timed out after 3 s, so no lease started. The renewal interval of 1 s counted from a commit's start, so from that latency on, each `put` blocked for a commit.

**Fix.** The next commit is due 1 s after the end of the last, or one latency after it if that is longer. A lease lasts 5 s plus three latencies, up to a maximum that is also the commit's timeout: the lower of the session timeout and the poll interval, less the operation timeout, but at least 5 s. So an extended lease still lets each request expire within the membership. The task reads those settings from the connector and, by reflection, from the worker.
Counting the lease from a commit's end was rejected: the response may arrive after the session has expired.

**Result.** With 3.2 s, the same script wrote all 20,000 rows in 33 s. Without a delay, one task drained 150,000 small records at 22,204 and 22,100 rows a second, against 22,874 and 22,139 before the lease. These were alternating runs after a warm-up, on 3 vCPUs of a busy machine, and without schemas.

**Cost.** While commits take longer than the maximum, 15 s by default, the sink still writes nothing. Without a broker, a `put` blocks that long, instead of 3 s.

**Tests.** `SinkTaskTest#writesWhileEachCommitTakesLongerThanMinimumLease` and `OwnershipGuardTest`.
