# When a corrected clock error recurs, an increment overwrites a live counter

An independent model tester started a new cluster 200 days ahead, corrected the clock, and wrote a counter of 1,000 with an explicit timestamp. During a second error, an increment restarted it at 1.

Updates looked for hidden cells at the stable time. The second jump had reverted the pending step back, so that time was ahead too.

`UpdateReader` now also reads at the erasure time. There it ignores cells that are over a minute in the future. Without that exception, the correction of clocks that were far behind
would block every expired counter and lock for 24 hours, since it has the same two steps.

The cost: for 24 hours after such steps, an update of an absent cell reads its row once more.

The counter was still unprotected if the clocks were also behind between the two errors, or if its explicit timestamp was later than the last jump, until [a later fix](ambiguous-clock-errors.md).

Tests: `ClockCorrectionTest.repeatedClockErrorOverwritesNoCounter`, which failed before the fix, and `restartsExpiredCounterAfterClocksWereBehind`.
