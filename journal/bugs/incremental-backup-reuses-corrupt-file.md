# An incremental backup reused a corrupt file

The [design of backups](../decisions/backup.md) accepted this case, and an independent model tester showed it: after a bit changed in a stored file, the next `backup create`
succeeded, and its backup could not be restored, although the cluster still had the file.

**Cause.** A file was trusted if the newest manifest listed it, and its size and modification time were as expected. A failing disk changes neither.

**Fix.** Every reused file is read and compared with its checksum, and is copied again if it differs. That also repairs the earlier backups that share it.

**Cost.** An incremental backup reads all its reused files from the backup's disk, so it takes at least as long as `backup verify` of that backup. The cluster sends no more bytes.

**Test.** `BackupTest.nextBackupReplacesCorruptFileWithUnchangedModificationTime` copied nothing without the fix. The existing test of corrupt files passed only because
damaging the file updated its time.
