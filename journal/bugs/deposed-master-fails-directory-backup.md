# A deposed master fails directory backups and restores

**Found by** an independent model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** The active master's host, which also ran a region server, was cut off from the other hosts. After the failover, backups and restores failed at once with "has no snapshot with id 3; it may have been dropped". Nothing was lost.

**Cause.** The client sent a transfer to the isolated region server, which resolved the snapshot at the deposed master. That lookup had no read barrier, because a snapshot never changes. But the deposed master lacked the snapshot, and `NOT_FOUND` is final.

**Fix.** `getSnapshotFile`, `getFileCreator` and the first lookup of `addRestoreRegions` use `MetadataStore.read`, as the other lookups of snapshots and backup jobs do. A deposed master's call times out or is unavailable, and the client takes another server.

**Rejected.** A barrier only for failures. A deposed master can also have an uncommitted snapshot whose id its successor has assigned again. That case was found by reading, and not reproduced.

**Cost.** One read barrier for each file that a region server resolves or creates, and for each batch of restored regions. A transfer through an isolated server waits 3 s before its retry.

**Tests.** `BackupProtocolTest#deposedMasterGivesNoFinalAnswerOnSnapshotOfSuccessor`, with the mutant `snapshot-file-barrier`. On real processes, 5 of 16 commands failed before the fix, and none of 16 with it.
