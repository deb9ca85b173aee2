# A resumed job made an old snapshot the newest backup

**Found by** an independent model tester, on real processes with SeaweedFS.

**How it showed.** A site lost power during a backup, and a second cluster continued the table and its backups. The first site returned, and its job committed under the next number. `prune --keep 1` then deleted the later backup, and a restore had 200 of 1,100 rows.

**Cause.** Each attempt chose a new number, and kept the first attempt's snapshot.

**Fix.** The job stores its number before it takes its snapshot, and fails if another job has reached that number. A job that 0.4.0 started has no stored number, and [is treated differently](upgrade-replaces-snapshot-of-running-backup.md).
Comparing the snapshots' times was rejected, because it would trust the clocks of two clusters.

**Cost.** One more metadata commit per backup, not measured. The interrupted job also fails if it had no snapshot yet.

**Test.** `SharedLocationTest#resumedBackupFailsAfterLaterBackupOfOtherCluster`, and the random `newestBackupAlwaysRestoresAndHasLatestSnapshot`.
