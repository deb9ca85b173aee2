# A restore soon after a clock correction returns expired cells

An independent model tester let cells expire in a downtime, relaxed their age limit, and took a backup during a clock error. A restore soon after the correction returned the cells permanently, although the source table hid them.

Its script was lost, and its notes named clocks that were behind. That history passed with most sizes of the error. A search of seeded histories found three causes, and each repeated on real processes.

| history | cause | fix |
| --- | --- | --- |
| The clocks were ahead since the restart, and the restore preceded the change's wrong time | A time in the future fell to its minimum, even if the source had measured the error | It falls by that error |
| The clocks fell behind by the downtime, to within 1% | The step back counted as a correction, so the real correction was a pending jump, which the restore excluded | The restore takes the source's provisional time, with its maximum |
| The restore ran while the clocks were still behind. This was a known issue | The backup's lowered time became the maximum | The same |

A backup of a restored table also ignored the correction that this table had taken from its source. It now stores the corrected time.

| draft | measured defect |
| --- | --- |
| Keep the future time, and apply only the source's bound | A backup of the restored table lost cells in 2 histories with one error |
| Copy the source's record unchanged | It lost cells in 226 histories with an error since the first start, which the source had misread. The copy is now bounded as a restored time, and is not made if the source's time is later than the backup's while the clocks may be behind |

## Cost

The old rule and the new one, with [the fix for restarts](restart-expires-restored-cells.md), ran on 200,000 seeded histories for each row. They mix downtimes, suspends, repeated backups and dropped sources.
Their generator is new, so the counts cannot be compared with earlier entries. No source table's time changed.

| clock errors | too early, so cells return | too late, so cells are lost | newly early, or earlier | newly late, or later |
| --- | --- | --- | --- | --- |
| None | 0 before and after | 0 before and after | 0 | 0 |
| One | 63,717 before, 59,598 after | 1,927 before, 1,862 after | 551 | 0 |
| One, with longer histories and 20 ms of noise in each step | 59,056 before, 55,745 after | 2,488 before, 2,344 after | 1,104 | 0 |
| One, since the first start | 96,643 before, 94,916 after | 64,564 before, 63,866 after | 0 | 0 |
| Two | 93,868 before, 90,466 after | 2,416 before, 2,487 after | 1,369 | 166 |

With one error, the source table is too early as well in all but 11 of the newly early histories. With two errors, a restored table can now follow a source that misreads the second one.

Without the source table, the cells still return. `restoreOfPurgedTableReturnsNoExpiredCellIfRuleChangeIsStillInFuture` is expected to fail.

## Tests

`ClockCorrectionTest.createBackupWithFutureRuleChange` has its downtime again, with one expired and one live cell. Three of its tests then failed before the fix, as did
`backupDuringStepBackByDowntimeReturnsNoExpiredCell` and `ClockHistoryTest.restoreFollowsLaterCorrectionOfClocksThatWereBehindAtBackup`.
Two of the three had demanded that a jump hides the live cell. With the source table, they now demand that it stays visible.
