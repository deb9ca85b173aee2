# A backup copied a shard that was wrong under valid page checksums

A model tester found this on real processes, also in 0.4.0. One data shard had an inverted byte under a valid page checksum. `backup create`, `verify` and `restore` succeeded, and 8 of 1,667 gets of the restored table failed. Reads of the source table avoided the shard, and nothing rebuilt it.

**Cause.** A backup verified only replicas, on the assumption that shards are built from verified ones. A reader that met a wrong block requested no verification of shards.

**Fix.** The copying process [verifies the block checksums](one-slow-disk-fails-backups.md), whatever the layout, and omits each shard in turn after a mismatch. If no alternative passes, the backup fails.
After a mismatch in any read, the holders compare their shards with the checksums of the conversion, and one that differs counts as damaged and is rebuilt.

**Cost.** A table with a block that is wrong in all copies cannot be backed up, as with a page that is corrupt in all of them. So the backup also fails if each replica is wrong in another block of one file. The error then advises `table compact`, which reads around the wrong blocks (`DifferingReplicaTest#backsUpAfterCompactionIfReplicasDifferInSeparateBlocks`).

**On real processes.** With the fix, none of 9,110 gets of the restored table failed.

**Tests.** `DifferingReplicaTest#backsUpNoDifferingShard` and `#failsBackupIfAllReplicasDiffer`, and `ConversionTest#rebuildsDifferingShardAfterFailedDecoding`. The mutant is `backup-verifies-block-checksums`.

## Copies that 0.4.0 has stored

A client or server of 0.4.0 copies without the verification. `verify` compared such a copy only with its own checksum, and later backups in that location reused it.

**Fix.** Every verification of a stored copy also checks its blocks, so `verify` and `prune` report it, and `create` replaces it. The earlier manifests have the checksum of the wrong bytes.
A store file never changes, so a reader accepts another copy in its place if that matches the checksum in its own name or record, and passes its block checksums. The earlier backups then restore with every row.

**Rejected.** A restore does not fail on a wrong block, because the backup may be the only copy of the other blocks. Reads of that block fail. Accepting any copy with intact blocks would accept another store file of the same size.

**Cost.** One more CRC32C pass in each read of a copy. Release 0.4.0 cannot restore the earlier backups of a replaced copy. A task on a region server of 0.4.0 still verifies no blocks.

**On real processes.** In a backup of 0.4.0, one bit was inverted, and the name and the manifest got the new checksum. Before the fix, `verify` passed, and no restore equalled the table. Now `verify` fails, and after the next `create` both backups restore equal to the table, the new one also with the client of 0.4.0.

**Tests.** `DifferingReplicaTest#replacesDifferingCopyThatReleasedVersionHasStored`, `#reportsDifferingCopyUntilBackupHasReplacedItInEarlierBackups` and `#restoresNoDifferingCopyInPlaceOfIntactOne`. The mutants are `backup-verifies-stored-blocks` and `backup-replacement-is-intact`.

## An outage during `verify` made an earlier backup unrestorable

An independent model tester found this regression on real processes. After a replacement in object storage, the store failed reads for 60 s during `verify`. The earlier backup then failed to restore, while `verify` passed it.

**Cause.** A verification deletes the checksum record of a copy that it cannot read, so that the next backup replaces it. Only that record gave a restore the replacement's checksum. A verification of all backups uses the newest manifest of each file.

**Fix.** A copy without a checksum takes that of the newest later manifest with its file, so a restore accepts what that verification passes, whoever has deleted the record. No manifest has the checksum if the replacing backup was cancelled. So a job also keeps the record of a copy that it knows as a replacement, unless it finds that copy corrupt.

**Cost.** A job with `--number` reads later manifests while one of its files has no checksum. It skips those that it cannot read, and then rejects a replacement that only they describe. With `backup.reread-period` above 1, a backup can reuse an unreadable replacement until its next read is due. A replacement is still rejected if it has neither a record nor a later manifest, as after a cancelled backup and a verification on a server of 0.4.0, until a backup copies the file again.

**Tests.** `DifferingReplicaTest#restoresEarlierBackupIfReplacementLacksChecksumRecord` and `#keepsOnlyChecksumOfReplacementDuringOutage`. The mutant is `backup-keeps-replacement-record`.
