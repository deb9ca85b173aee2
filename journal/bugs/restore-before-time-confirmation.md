# A restore during a start returns expired cells

An independent model tester showed it on real processes with correct clocks. An age limit was relaxed after a restart, and the table's backup was restored while another cluster started.
The source had 981 rows, and the restored table all 1,000, permanently.

## Cause

Before the hosts confirm it, cluster time is behind by the downtime. The rule change seemed to follow its restore, so the restore lowered its provisional time to the minimum.

## Fix

`ClusterClock.importSchema` fails with `UNAVAILABLE` until the time is confirmed, if the backup has a provisional time. The client retries. The tester's script now passes.

The other stored uses of an unconfirmed time were reviewed. Clones, undrops and backups copy the times of rule changes. Undo periods and split keys store no time until it is confirmed.
The creation time of a snapshot or backup can be behind, and is only displayed. [Table ids](table-id-repeats-after-rollback.md) had a bug.

## Cost

After a start or a master failover, such a restore needs a majority of the hosts.

## Test

`ClockCorrectionTest.restoreBeforeTimeConfirmationReturnsNoExpiredCell` failed before the fix.
