# A plain restart expires the cells of a restored table

An independent model tester showed it on real processes. The clocks were ahead since a restart, an age limit was relaxed, and a backup was taken. After the correction, a restore showed the live cells. They vanished at the next restart.

## Cause

The source's correction bounds the restored time only while it exceeds each later downtime, because such a downtime can hide the start or the end of an error. Downtimes and suspends after the restore counted too, so they removed the bound.

## Fix

They no longer count, if the downtimes before the change can contain the error. A larger step back is a new error, unless the clocks were ahead since the first start or for over 24 hours.

## Cost

[Another history is equal](ambiguous-clock-errors.md#what-no-rule-can-prevent): the clocks fall behind, the backup is restored, and a downtime corrects them. Its expired cells now return in the restored table, as they do in the source table.
That was chosen over the loss of live cells. `ClockHistoryTest.clocksThatFallBehindAfterBackupChangeNoRestoredTime` had demanded the true time in it, and now demands the source's. Its other histories are unchanged.
`ClockCorrectionTest.correctionDuringDowntimeAfterRestoreReturnsNoExpiredCell` is expected to fail.

In [200,000 seeded histories with one error](prompt-restore-returns-expired-cells.md#cost), a time that was too late had risen after its restore in 58 before the fix, and in none after it.

A downtime between the correction and the restore still removes the bound. Ignoring it would return expired cells although the clocks were correct at both the backup and the restore.
`restartBetweenCorrectionAndRestoreExpiresNoCell` was expected to fail, until [a later fix](restore-loses-cells-that-source-keeps.md) accepted that cost.

## Tests

`ClockCorrectionTest.restartAfterRestoreExpiresNoCell` and `ClockHistoryTest.noDowntimeOrBackupAfterRestoreRevertsCorrection` failed before the fix. On real processes, the live row vanished before the fix, and stayed after it.
