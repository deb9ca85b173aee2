# `lag_ms` is too low during a catch-up

**Found by** an independent model tester, on real processes.

**How it showed.** It claimed writes that were missing, up to 7.5 s after their acknowledgement.

**Cause.** The lag was the difference between the head position and the applied one, but an idle head is up to 10 s old. The master also reported an observation of up to 3 s ago as current.

**Fix.** The lag counts from the last request whose head has been applied ([decision](../decisions/replication.md#what-a-replica-may-claim)). The master always adds the age of its observation, and `replication status` first asks the region servers.

**Cost.** Under a lasting backlog, the figure can be twice the true lag. At the source and in the metric, it includes up to 2 s of reporting delay.

**Tests.** `ReplicaPromotionTest#reportsLagOfEveryMissingWriteDuringCatchUp`.
