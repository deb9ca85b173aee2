# A restore loses live cells that its source table keeps

An independent model tester showed it on real processes. The clocks were 100 s ahead since a restart, an age limit was relaxed, and a backup was taken. A shorter downtime corrected them.
The source table then had all 70 live cells, and the restored table 55. After the fix, the same script finds 70 in both.

## Cause

If a downtime makes the size of a correction ambiguous, the source table assumes the earliest time, which keeps the cells. The restore assumed the latest, which expires them.
The same happened if a jump corrected the clocks, and another downtime or suspend exceeded the error. That was a known issue.

## Fix

After a step back that no jump has reverted, a restore copies the source's time if that is earlier than its own. `RetirementOrigin` sums the steps back that include a downtime, for up to 11 more bytes.
Also, no downtime after the restore reverts a correction, whatever its size.

A draft skipped the copy if the backup had already lowered the time. Of 100,000 histories, it kept 395 more exact with one error, but lost the source's cells in 27 more with two. It was dropped.

## Cost

The old rule and the new one ran on 200,000 [seeded histories](prompt-restore-returns-expired-cells.md#cost) for each row. No source table's time changed, and no history without an error.

| clock errors | loses cells that the source keeps | too late, so cells are lost | too early, so cells return | newly late, or later | newly early, or earlier |
| --- | --- | --- | --- | --- | --- |
| One | 622 before, 0 after | 1,862 before, 1,200 after | 59,598 before, 65,679 after | 0 | 5,865 |
| One, with longer histories and noise | 1,025 before, 0 after | 2,344 before, 1,284 after | 55,745 before, 63,600 after | 0 | 7,489 |
| One, from the tester's generator | 703 before, 0 after | 4,913 before, 4,040 after | 55,492 before, 63,020 after | 0 | 7,262 |
| One, since the first start | 5,830 before, 0 after | 63,866 before, 59,774 after | 94,916 before, 96,275 after | 0 | 0 |
| Two | 920 before, 122 after | 2,487 before, 1,667 after | 90,466 before, 98,667 after | 6 | 9,498 |

The first column omits histories that drop the source. The last omits those that were late before.

So if a clock error starts or ends during a downtime, a restored table now returns the expired cells that its source returns. Before, it often hid them. That was chosen over the loss of live cells.
In 29 of the 5,865, the restored time is also earlier than the source's.

## Tests

These failed before the fix: `ClockCorrectionTest.restoreKeepsCellIfErrorSinceRestartIsCorrectedDuringShorterDowntime`, `restartBetweenCorrectionAndRestoreExpiresNoCell`, and `ClockHistoryTest.restoredTimeIsNotLaterThanBothTrueTimeAndSourceTime`.

`ClockHistoryTest.clocksThatFallBehindAfterBackupChangeNoRestoredTime` now demands the source's time whenever a downtime corrects a step back that a provisional time had followed. It had demanded the true time in some of these histories.
`correctionDuringDowntimeBeforeRestoreReturnsNoExpiredCell` is the expected failure for that cost, and `restoreDuringSecondErrorKeepsCellOfSourceTable` for the loss with two errors.

The tester also found tests that passed by asserting the return of an expired cell. They now demand the live cell, and expected failures assert the exact wrong lists.
