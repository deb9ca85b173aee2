# A refused promotion leaves the replica stopped

**Found by** an independent model tester, on real processes. The fixes for incomplete promotions caused it, and no release had it.

**How it showed.** `replication promote` arrived just after the first write under a new rule, in a source whose regions had merged. It was refused with the advice to wait, but the replica stayed `stopped` without a `complete_until`, so every later promotion was refused too.

**Cause.** A promotion checks the committed position, stops the replica, requests checkpoints, and checks again. A segment that reached the rule change in between cleared its position, and a stopped replica never regains one. `replication drop` had the same race.

**Fix.** The stop records the position, and a stopped replica falls back to it. A segment clears its position because its rows would be incomplete under the next schema, and a stopped replica never adopts that schema.
A promotion already reports that position if the region's server fails before its last checkpoint.

**Rejected without a build.** Resuming the replica after the refusal: followers end for good at a stop, also on servers of 0.4.0, and the source may be gone.

**Cost.** In this race, the reported position is that of the previous checkpoint. Not measured.

**Test.** `ReplicaPromotionTest#promotesReplicaThatStopsAtRuleChangeOfMergedRegion`, which failed before the fix, with and without the drop.
