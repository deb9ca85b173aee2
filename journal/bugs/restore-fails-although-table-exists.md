# A restore failed as if without effect, although its table existed

**Found by** an independent model tester, on real processes with SeaweedFS.

**How it showed.** A restore had created its table, and waited for paused region servers. Another cluster pruned the backup, and the next attempt failed with `NOT_FOUND`.

**Cause.** Every attempt began with the location, and only a retryable failure of a committing job counted as an unknown outcome. A prune that had deleted manifests had the same mistake.

**Fix.** Once its snapshot has all regions, a restore only repeats the clone, and reports its stored result. Every failure of a committing backup or prune is an unknown outcome.

**Cost.** The job's row holds that result.

**Test.** `BackupJobTest#failoverAfterCreationOfTableCompletesRestore` and `#pruningThatFailsAfterItsFirstDeletionHasUnknownOutcome`.
