# A late request of the Kafka sink outlives the task's membership

**Open.** **Found by** an independent model tester, on real processes.

**How it showed.** A proxy delayed a task's requests by 20 s, and the task restarted. With `group.instance.id`, 199 of 200 keys returned to the earlier of two records with the same timestamp. With `max.poll.interval.ms=8000`, 152 and 166 did. With the defaults, none did.

**Cause.** [A revocation waits](sink-writes-rows-of-revoked-partition.md) until its requests have expired, which holds back the next owner only while the consumer is a member. Connect abandons a stopping task after 5 s, and a successor with the same instance id fences it at once. With a short poll interval, the consumer's heartbeat thread leaves the group. By reading, an operation timeout above the session timeout less 5 s does the same for a killed worker.

**Fixes that were considered, and not built.**

- A new owner could wait for one operation timeout before its first write. It cannot tell whether a request is outstanding, so every start and rebalance with these settings would stall for 35 s. It also does not know its predecessor's timeout.
- An operation timeout that is capped by the poll interval does not cover static membership, and no attempt expires in under 5 s.
- Refusing these settings would stop connectors that run with 0.4.0.
- A fencing token that the servers check would fix all triggers. The store has none for clients.

**Test.** `SinkTaskTest#keepsLaterRecordOfNextOwnerIfMembershipEndsDuringRevocation` is an expected failure. Its fake consumer accepts the successor's commits, as the broker did.
