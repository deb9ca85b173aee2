# A backup copied a shard that was wrong under valid page checksums

A model tester found this on real processes, also in 0.4.0. One data shard had an inverted byte under a valid page checksum. `backup create`, `verify` and `restore` succeeded, and 8 of 1,667 gets of the restored table failed. Reads of the source table avoided the shard, and nothing rebuilt it.

**Cause.** A backup verified only replicas, on the assumption that shards are built from verified ones. A reader that met a wrong block requested no verification of shards.

**Fix.** The copying process [verifies the block checksums](one-slow-disk-fails-backups.md), whatever the layout, and omits each shard in turn after a mismatch. If no alternative passes, the backup fails.
After a mismatch in any read, the holders compare their shards with the checksums of the conversion, and one that differs counts as damaged and is rebuilt.

**Cost.** A table with a block that is wrong in all copies cannot be backed up, as with a page that is corrupt in all of them. So the backup also fails if each replica is wrong in another block of one file.

**On real processes.** With the fix, none of 9,110 gets of the restored table failed.

**Tests.** `DifferingReplicaTest#backsUpNoDifferingShard` and `#failsBackupIfAllReplicasDiffer`, and `ConversionTest#rebuildsDifferingShardAfterFailedDecoding`. The mutant is `backup-verifies-block-checksums`.

## What remains

A client or server of 0.4.0 copies without the verification. `verify` only compares such a copy with its own checksum, and later backups in that location reuse it (`DifferingReplicaTest#replacesDifferingCopyThatReleasedVersionHasStored`).
Replacing it was not tried. All backups of a location share one copy of a file, and the earlier manifests have the checksum of the wrong bytes, so by the code they would then not restore at all.
