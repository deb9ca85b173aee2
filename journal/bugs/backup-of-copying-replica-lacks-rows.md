# A backup of a replica in its first copy lacks most rows

**Found by** an independent model tester, by reading. It was then reproduced on real processes.

**How it showed.** A backup directly after `replication create` succeeded, and its restore had 27,342 of 300,000 rows. A scheduled `prune` would count it, and delete complete backups of the replica's predecessor.

**Cause.** Only `promote` checked whether a replica has all of its rows.

**Fix.** The master refuses a snapshot, and thus a backup, in the states in which it refuses a promotion. The check precedes the flush, and runs again if a change of the families restarts the snapshot. Snapshots are included because scripts rotate them too, and a clone is a writable table like a promoted one.
Undo snapshots are not checked. The same run is now refused, and a backup after the copy succeeds. Waiting for the copy was rejected, because it can take hours, or never end without the source.

**Cost.** A scheduled backup fails during the first copy, during the copy after a relaxed age limit, and while a change of the schema is ahead of some rows. An incomplete replica whose source is lost needs `promote --allow-incomplete` before a backup.

**Tests.** `LaggingReplicaTest#refusesSnapshotAndBackupUntilFirstCopyHasEnded` failed without the fix. It also backs up a complete replica that is cut off from its source. `ReplicaPromotionTest#refusesPromotionDuringCopyAfterRelaxedAgeLimit` covers the later copy.
