# A planned switch loses writes after a corrected clock jump

**Found by** an independent model tester, on real processes.

**How it showed.** The source's clocks were an hour ahead for 8 s. Afterwards `complete_until` had passed every present moment, and the promoted table had 5,005 of 30,000 rows.

**Cause.** `complete_until` was the applied position. Positions never fall, so they stay ahead after the correction.

**Fix.** It is the lower of that position and of the replica's own time before a request whose head it has since applied. The segment also stores the cluster's uptime, which corrects that time if the replica's clocks
have jumped too. See the [decision](../decisions/replication.md#what-a-replica-may-claim).

**Cost.** During a catch-up, `complete_until` advances in steps. If the target's clocks are behind, it is behind too.

**Tests.** `ReplicaPromotionTest#claimsNoTimeOfCorrectedClockJump`, for the source's clocks and for those of both sites.
