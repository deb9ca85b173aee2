# A restore returns expired cells if the clocks are, or were, behind

An age limit was relaxed after a downtime, and the table was backed up. Cells that had expired in the downtime returned permanently in two cases. An independent model tester showed the kind, as [an earlier entry](ambiguous-clock-errors.md#regressions) describes.

| case | cause |
| --- | --- |
| The restore ran while the clocks were behind | The change was in the future, so its time fell to its minimum and became final |
| The restore followed a correction, and a failover or another backup followed within 24 hours | These excluded the pending jump from a time that did not contain it |

Such a rule now stores the time of its restore, which follows later jumps. The change is at its minimum only while it is later than the restore. A failover or backup excludes only the jumps since the restore.

Always adding the pending jump to the backup's time was rejected by reading: a late correction of that jump would keep a wrong time, and lose live cells.

The cost: a backup with a wrong time now keeps it if a second error, a jump, has passed that time at the restore, and a longer downtime corrects the jump or another backup precedes its correction. That history equals the second case. It now needs a cluster without the source table.

Tests: `ClockCorrectionTest.restoreWhileClocksAreBehindReturnsNoExpiredCell`, `restoreAfterForwardJumpReturnsNoExpiredCell` and `restoreDuringJumpKeepsCellIfRuleChangeIsInFutureWithoutJump`, which failed before the fix.

## Corrections since the backup

A backup cannot know whether its clocks were wrong, but its cluster often learns it before the restore. A provisional rule change now has a `RetirementOrigin`: its first time, and the sums of the later steps.
A restore looks for the same change in the cluster's tables and snapshots.

| the source shows | restored time |
| --- | --- |
| Jumps back that exceed each later downtime and suspend, or a negative sum of all steps | Lowered by them. It rises again if the clocks were only behind. A failover excludes every pending jump, which removes the cost above |
| The clocks had jumped back at the backup, and have returned to within 1 s | That of the source |

| rejected | reason |
| --- | --- |
| Lower the time by the sum of all steps alone | Measured: it repaired 27 of the 965 histories below, because each failover raised the time again |
| Apply the bound to tables that were not restored | Measured: with two errors, it returned cells in histories without a backup |
| Copy the source's time | By reading: it returns cells where the source has misread an error since a later restart |
| Sum the steps for the whole cluster, without a source | By reading: months of drift would return cells although no clock was wrong |

The old and the new rule ran on the 200,000 seeded histories of [the earlier comparison](suspend-returns-expired-cells.md#cost).

| clock errors | too early, so cells return | too late, so cells are lost | newly early | newly late |
| --- | --- | --- | --- | --- |
| None | 0 before and after | 0 before and after | 0 | 0 |
| Up to one | 37,113 before, 36,240 after | 965 before, 832 after | 0 | 0 |
| Up to two | 42,332 before, 41,262 after | 1,135 before, 984 after | 29 | 4 |

Two more sets of 200,000 added older backups, dropped sources and pauses of up to 25 hours. With up to one error, no history became worse. In the 4 above, the first error was invisible, so the restore adopted the source's wrong time.
A restored table also follows its source if clocks that fell behind stay so for over 24 hours.

A search for another history with the same observed steps, and at most one error, classified the 832:

| count | equal history | example |
| --- | --- | --- |
| 385 | One without any error | The clocks are ahead from one restart to the next, which looks like two downtimes |
| 441 | One with correct clocks at the change | The error can have started in a later downtime or suspend. Or the clocks have fallen behind, and a later downtime has corrected them |
| 6 | A smaller error, corrected during a shorter downtime | Only the sum of a downtime and its correction is observed |

In each, the equal history has a later true time, so an earlier result would return its expired cells. The 259 histories that the suspend fix made late are among the 965.

The cost: up to 60 bytes for each provisional change, which remain if the clocks stepped back meanwhile.

Tests that failed without the source: `ClockCorrectionTest.restoreDuringJumpKeepsCellIfCorrectedDuringLongerDowntime`, `restoreKeepsCellThatRuleChangeDuringErrorSinceRestartExpired` and `backupWhileClocksAreBehindReturnsNoExpiredCell`.
Each has an expected failure with a purged table. `ClockHistoryTest` has three sets of histories with restores. The tests of a backup with a future time had used a cell that had truly expired, and now use a live one.
That change hid [a defect](prompt-restore-returns-expired-cells.md), so they now have both cells.
