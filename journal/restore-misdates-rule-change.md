# A restore returns expired cells if the clocks are, or were, behind

An age limit was relaxed after a downtime, and the table was backed up. Cells that had expired in the downtime returned permanently in two cases. An independent model tester showed the kind, as [an earlier entry](ambiguous-clock-errors.md#regressions) describes.

| case | cause |
| --- | --- |
| The restore ran while the clocks were behind | The change was in the future, so its time fell to its minimum and became final |
| The restore followed a correction, and a failover or another backup followed within 24 hours | These excluded the pending jump from a time that did not contain it |

Such a rule now stores the time of its restore, which follows later jumps. The change is at its minimum only while it is later than the restore. A failover or backup excludes only the jumps since the restore.

Always adding the pending jump to the backup's time was rejected by reading: a late correction of that jump would keep a wrong time, and lose live cells.

The cost: a backup with a wrong time now keeps it if a second error, a jump, has passed that time at the restore, and a longer downtime corrects the jump or another backup precedes its correction. That history equals the second case. `restoreDuringJumpKeepsCellIfCorrectedDuringLongerDowntime` is expected to fail.

Tests: `ClockCorrectionTest.restoreWhileClocksAreBehindReturnsNoExpiredCell`, `restoreAfterForwardJumpReturnsNoExpiredCell` and `restoreDuringJumpKeepsCellIfRuleChangeIsInFutureWithoutJump`, which failed before the fix.
