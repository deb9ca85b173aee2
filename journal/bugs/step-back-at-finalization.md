# A corrected step back returns expired cells permanently

An independent model tester showed it on real processes. Shortly before a rule change's time became final, the clocks stepped back by 15 s, and returned 40 s later.
15 expired rows stayed visible in the table and in each later restore. The tester's script now finds none.

## Cause

The lowered time became final while the step was still pending. A final time then ignored the correction, so the step back seemed unreverted.
Since [an earlier fix](restore-loses-cells-that-source-keeps.md), a restore copies the source's time in that state.

## Fix

The time stays provisional while the step back is pending, and then while the jump that reverts it is. Three step delays bound this, so that recurring steps cannot lower it forever.
This also ends a loss: after a real correction, a second error at the finalization kept live cells expired.

## Attempts

Each rule ran on 40,000 seeded histories with one error, and 40,000 with two. The table counts source tables. With no error or one, no rule made a source or restored time worse.

| the finalization waits for | too early, of 3,626 with one observed step back | too late with two errors, so cells are lost | of those, newly late or later |
| --- | --- | --- | --- |
| No step, as before | 519 | 424 | |
| The step back | 231 | 455 | 52 |
| The step back and every later jump | 19 | 459 | 85 |
| The step back and each jump that the final time would include (chosen) | 231 | 402 | 24 |

Recording the correction in a final time was rejected. A second error has the same steps, and would then expire live cells in every later restore.

## Cost

After a step back, compactions keep the cells that depend on the time for up to 48 hours longer. A second error can raise the time for that long too, which explains the 24 histories.
Some [writes are rejected for longer](corrected-step-back-rejects-increments.md).

## What remains

Cells still return if the step back spans a downtime, equals one, or lasts over 24 hours. In the last case they also return in later restores, if a downtime between the change and the step exceeded the step.
`ClockCorrectionTest.stepBackThatSpansDowntimeOrStepDelayReturnsNoExpiredCell` and `secondErrorThatEndsDuringDowntimeRevertsNoCorrection` are expected failures.

## Tests

`ClockHistoryTest.stepBackAtEndOfProvisionalPeriodChangesNoSourceOrRestoredTime` and `jumpAtEndOfProvisionalPeriodRevertsNoCorrection` failed before the fix.
