# A replica lacked a row while it copied again under a tighter rule

**Found by** an independent model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** The source relaxed an age limit, so the replica copied 3 million rows again. A client wrote a new cell to a row that the copy had not reached, and the source tightened the rule of that row's old cell. The source had the row throughout. The replica lacked it for over 10 s, and so did a snapshot of it, permanently.

**Cause.** Rows above the copy key got no changes, but a copying segment still reported the next retention version, and the master adopted it. The master also adopted every rule up to a relaxed age limit at once, including tighter ones that a lagging replica had not reached.

**Fix.** For the copy after a relaxed age limit, a segment keeps its cursor and sets `follows_uncopied_keys`. The source then sends the changes of the whole range, so every row reaches a rule before the master adopts it.
The master adopts a relaxed limit early only if no change on the way to it can destroy a cell. [Snapshots and backups are refused](backup-of-copying-replica-lacks-rows.md) during the copy, as promotions are.

**Rejected.** Holding the rule back until the copy ends would stop the copy, because the copied keys cannot apply writes of a retention version that the replica lacks.
Rejecting reads above the copy key needs a check on every read path, and would make the surviving copy unreadable if the source fails meanwhile.

**Cost.** One field in the cursor. A lagging replica applies its backlog before it copies. A region server of 0.4.0 that takes over such a copy [restarts it](old-server-replays-changes-during-copy.md).

**Tests.** `LaggingReplicaTest#keepsRowWhoseRuleTightensBesideRepeatedCopy`, for both orders of the two changes, `#returnsNoUncopiedRowToEarlierStateAfterCrash` and `#copiesAgainFromSourceThatOmitsUncopiedKeys`. The mutants are `replica-follows-uncopied-keys` and `replica-relaxation-awaits-rules`.

## What remains

A segment still skips to the newest change if its changes have expired, if they write to a family that the replica never had, or if a region server of 0.4.0 serves it or its source during the copy. A rule that tightens then can hide an uncopied row's old cell until the copy arrives.
The change that replaced the cell is unavailable, so only the two rejected remedies apply. `LaggingReplicaTest#keepsRowWhoseRuleTightensInPartitionThatOutlastsChangeRetention` is the expected failure.
