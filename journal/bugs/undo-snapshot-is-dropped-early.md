# An undo snapshot was dropped early, even to free 10 KB

**Found by** a model that compared the manual's limits with its promises. An independent model tester showed it on real processes.

**How it showed.** With little free disk space, `table drop` promised an undo until the next day. The snapshot was gone within 10 s, and `check` said nothing.

**Cause.** By design, the master evicted undo snapshots when disks or `master.snapshot-memory` ran short. That destroyed the only copy of rows in order to accept others.

**Fix.** Both evictions are deleted. Full disks reject writes, as for any other data. Undo snapshots count against the memory limit, and the next snapshot, drop or stricter rule is rejected above it.
The only undo snapshot may still have any size, and backups and restores ignore them. `check` and the rejection name the snapshots and `snapshot drop`.
Evicting only a snapshot that ends the shortage was rejected, because that is the one with the most rows.

**Cost.** An operator must act where the master did. A program that drops over 10,000 tables a day, or fewer with a heap below 4 GiB, needs `UndoMode.PURGE`.

**Test.** `UndoTest#keepsUndoSnapshotThatHoldsTheMissingSpace` and `#rejectsChangesAboveQuotaAndKeepsUndoSnapshots` replace the tests of the evictions. The fault test's `UNDO` check no longer exempts a full disk.
