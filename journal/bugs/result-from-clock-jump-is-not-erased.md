# A counter that was written during a clock jump is not erased

An independent model tester incremented a counter while the clock was 30 days ahead, corrected the clock, deleted the row and compacted the table. After 15 minutes, a store file still had the value.

The deduplication record held the result, and its rewrite waited for cluster time to pass the operation's time.

A result that is over `storage.receipt-retention` in the future is now overdue too. The rewrite keeps the record and [empties its result](unknown-outcomes-after-corrected-clock-jump.md).

The cost: a retry of that operation has an unknown outcome, and the other results of its file can stay for twice `storage.receipt-retention`.

Clocks that fell behind had the same effect on correctly dated operations, as an independent model tester showed. No such result is now erased for half of `storage.receipt-retention` after a step or the server's start,
which covers the longest retry window. After that, a result is overdue if it is over that half in the future. This delays its erasure by 150 s.
`ClockCorrectionTest.retriesIncrementWithLostResponseAfterCompactionDuringStepBack` got an unknown outcome before this fix.

Test: `ErasureTest.erasesResultOfAppendDuringCorrectedClockJump`, which failed before the fix.
