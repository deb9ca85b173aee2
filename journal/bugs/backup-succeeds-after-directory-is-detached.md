# A backup succeeded although its directory was detached meanwhile

**Found by** an independent model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** The directory was renamed or lazily unmounted while an incremental backup read the files that it reused. The command succeeded, and the new backup lacked 2 of its 4 files.

**Cause.** A missing file counted as a defective copy, and its replacement created the directory again. The files that had passed before stayed in the detached one. Nothing checked that the lock was still at its path.

**Fix.** The renewal of a directory's lock compares the device and inode at its path with those of the locked file. It runs before and after a manifest's commit, and before a pruning's deletions.
A directory can also leave and return, so the backup lists its files again before it writes the manifest.

**Cost.** One more listing of the directory in each backup.

**On real processes.** The tester's run with a rename now fails with that cause. Its unmount was not repeated.

**Tests.** `BackupTest#failsIfDirectoryIsMovedDuringReadOfReusedFiles` and `#failsIfStoredCopyIsMissingAtCommit`, with the mutant `backup-directory-copies-present`.
