# A replica lacks a row while it copies again under a tighter rule

**Open** for reads. Snapshots and backups are fixed.

**Found by** an independent model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** The source relaxed an age limit, so the replica copied 3 million rows again. A client wrote a new cell to a row that the copy had not reached, and the source tightened the rule of that row's old cell. The source had the row throughout. The replica lacked it for over 10 s, and so did a snapshot of it, permanently.

**Cause.** Rows above the copy key get no changes, but a copying segment still reports the next retention version, and the master adopts it. The master also adopts every rule up to a relaxed age limit at once, including tighter ones that a lagging replica has not reached.

**Partial fix.** The replica has no `complete_until` in that time, so [snapshots and backups are refused](backup-of-copying-replica-lacks-rows.md), as promotions were. The copy repairs the row.

**Not fixed.** Two remedies were considered, and neither was built. Holding the rule back until the copy ends would stop the copy, because the copied keys cannot apply writes of a retention version that the replica lacks.
Rejecting reads above the copy key needs a marker in each segment and a check on every read path, and would make the surviving copy unreadable if the source fails meanwhile.

**Test.** `LaggingReplicaTest#keepsRowWhoseRuleTightensBesideRepeatedCopy` is the expected failure, for both orders of the two changes. It also asserts the refusals.
