# An unreachable source stalls the target's other replicas

**Found by** an independent model tester, on real processes.

**How it showed.** One source with 1,000 regions stopped. The replica of a healthy source had half of 30,000 rows after 45 s.

**Cause.** All replicas of a shard shared 32 permits, and each retry of a failed segment held one for 10 s.

**Fix.** Each source has its own window. After a failure, a segment probes the source without a permit, and so do all that were waiting for one.

**Cost.** One more round trip after a failure.

**Tests.** `ReplicaPageFlowTest#followsHealthySourceBesideUnreachableOne`.
