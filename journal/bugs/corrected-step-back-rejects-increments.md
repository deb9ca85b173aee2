# A corrected step back rejects increments of expired counters

This bug is open. An independent model tester showed it on real processes, with a step delay of 70 s. A counter expired in a downtime, and its age limit was then relaxed.
From 54 s to 58 s after the change, the clocks were behind by 3 s. Increments still failed retryably at 115 s, and succeeded at 142 s. Nothing was lost.

## Cause

The correction raises the provisional time of the change, which clears `is_final_for_writes` while that jump is pending. Writes then use the minimum time, which precedes the downtime.
The finalization used to end this one step delay after the change. Since [it waits for the jump](step-back-at-finalization.md), the rejections last one step delay from the correction.

## Rejected fixes

Neither was implemented.

- Keep the flag if the jump reverts a step back. A real correction and a second error have the same steps, and an increment would then restart a live counter.
- Finalize without waiting for the jump. That rule lost cells in 455 of [the histories with two errors](step-back-at-finalization.md#attempts), against 402.

## Test

`ClockHistoryTest.correctedStepBackRejectsNoWriteAfterEndOfDowntimeStep` is an expected failure.
