# A backup reused a corrupt object, and prune removed the last intact backup

**Found by** an independent model tester, on real processes with SeaweedFS. The manual had stated the unread files as a limit.

**How it showed.** One bit flipped in a volume. `verify` with a read-only key named the file, `create` reused it, and `prune --keep 1` deleted the only backup that restored. All but `verify` exited with 0.

**Cause.** `create` and `prune` trusted an unchanged ETag, and read a file once in 50 backups. `verify` passed a defect on only by deleting the checksum record, and ignored a failure of that.

**Fix.** Only a read shows such a defect. `backup.reread-period` is 1 by default, as for directories. Whatever its value, a prune that removes a backup first reads the whole newest one. `verify` reports a record that it could not delete.

**Cost.** Each backup reads the whole table from the store, in place of 2% of it, and so does each prune that removes a backup. Uploads stay incremental. The time was not measured; `verify` does the same work.

**Remains.** With a period above 1, `create` can succeed with a corrupt file. The setting says so.

**Test.** `SharedLocationTest#backupReplacesDefectiveObjectWithoutVerification`, `BackupJobTest#pruningRemovesNothingIfNewestBackupIsCorruptUnderItsEntityTag` and `#verificationReportsThatItCannotDeleteChecksumRecord`.
