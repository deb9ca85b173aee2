# Undo snapshots filled the quota, and backups, restores and snapshots were rejected

An independent model tester created and dropped 3,000 empty tables. 2,737 undo snapshots remained, and a backup, a restore and a snapshot of a small table all failed with
"would exceed its limit".

**Cause.** Eviction stopped at the limit, and admission counted the undo snapshots as if they could not be evicted.

**Fix.** Admission ignores undo snapshots. The oldest are evicted only after a requested snapshot has committed, so a failed request costs none. Backups and restores have a
reserve of a quarter of the limit, within which they evict nothing, and also work when requested snapshots fill the quota.

**Cost.** Snapshots can take 1.25 times `master.snapshot-memory`, plus the newest undo snapshot. A backup or restore above the reserve evicts old undo snapshots.

**Test.** Three cases of `MasterMemoryTest` failed without the fix.
