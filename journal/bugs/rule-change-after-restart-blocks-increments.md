# After a restart and a rule change, absent rows reject increments

An independent model tester let a counter and a lock with `max-age=20s` expire during a downtime of 25 s, and then raised the limit to a day. Both rows rejected updates two minutes later,
and by the code for 24 hours. So did time-range deletes and puts near the row size limit. The fix of [the clock jump](clock-jump-erases-cells.md) had introduced this.

Writes applied the retired rule at the minimum of its provisional time, which never advances.

The master now marks a retirement as final for writes once the erasure time has reached it, unless a jump is pending. So the rejections last at most as long as the downtime.
Compactions still keep the cells for 24 hours. Making the time final for them too was rejected: a small clock error would erase cells that nobody wrote to.

What remains: a clock error that starts during a downtime looks the same. If it outlasts a rule change by its own size plus the downtime, a write can overwrite a cell that the change expired.

Tests: `ClockCorrectionTest.ruleChangeAfterDowntimeRejectsWritesForAtMostItsLength`, which failed before the fix, and `ruleChangeAfterJumpRejectsIncrementUntilCorrection`.
`ruleChangeDuringErrorSinceRestartKeepsCounter` is expected to fail.
