# A retried prune reported that it had removed nothing

**Found by** an independent model tester, on real processes with SeaweedFS.

**How it showed.** The store responded with 503 for 20 s after the manifests' deletion. The prune removed two backups, and printed 0.

**Cause.** Each attempt counted what it still found. A resumed `create` had the same mistake in `copied_bytes`.

**Fix.** A prune counts before its first deletion, and stores the counts with the start of its commit. `create` counts the files that its earlier attempts have copied.

**Cost.** One more listing of the files, not measured. If another cluster writes between two attempts, the counts are still those of the first.

**Test.** `BackupJobTest#pruningSurvivesFailoverAndKeepsNeededFiles`.
