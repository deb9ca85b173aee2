# A late write of the empty lock commits a backup without its files

An independent model tester found it in the first form of another fix. After five throttled writes of the lock, a backup took the empty lock that was meant for a full store. Another cluster's `prune` took that at once and deleted the copied files, a late duplicate gave the lock back, and the backup succeeded.

## Cause

All empty objects have one entity tag, so a conditional write cannot tell "still free" from "taken and released". Every job fell back to that lock after any failure.

## Fix

Only a pruning takes the empty lock, since a backup cannot work in a full store. The same late write could give the lock back to a pruning after a whole backup, so it lists the manifests again after each renewal that precedes a deletion.

Remembering a fenced renewal would miss a job that comes and goes between two renewals.

## Cost

Three more listings per pruning.

## Tests

`S3StorageTest#backupTakesNoEmptyLock` and `SharedLocationTest#pruningKeepsBackupThatFollowedItsListing`.
