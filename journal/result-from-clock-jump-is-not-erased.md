# A counter that was written during a clock jump is not erased

An independent model tester incremented a counter while the clock was 30 days ahead, corrected the clock, deleted the row and compacted the table. After 15 minutes, a store file still had the value.

The deduplication record held the result, and its rewrite waited for cluster time to pass the operation's time.

A result that is over `storage.receipt-retention` in the future is now overdue too. The rewrite keeps the record and [empties its result](unknown-outcomes-after-corrected-clock-jump.md).

The cost: a retry of that operation has an unknown outcome, and the other results of its file can stay for twice `storage.receipt-retention`.
Clocks that fall behind have the same effect on correctly dated operations, as an independent model tester showed. `ClockCorrectionTest.retriesIncrementWithLostResponseAfterCompactionDuringStepBack` is expected to fail.

Test: `ErasureTest.erasesResultOfAppendDuringCorrectedClockJump`, which failed before the fix.
