# After a step back, an increment revives an expired counter

An independent model tester let a counter of 7 expire, and stepped the clocks back by 2 minutes. An increment returned 8 with a new timestamp, so the counter outlived the correction.

Updates compared cluster time only with the erasure time. Increments, appends and conditions now also read at the time before the step back, plus the lag, and are refused if the effect differs.

That is the trusted time, and not the latest. They differ only after a step back that matches an unconfirmed downtime to 1%, as when clocks boot ahead and are corrected. The latest time would then refuse every counter until an operator came.
That history, and clocks that boot behind, can still continue an expired counter: see [the design](../decisions/time-interval.md#what-cannot-be-decided).

The cost: after a step back, an update reads its row twice, and is refused if its cell expires within the step. It was not measured.

Test: `ClockCorrectionTest.updatesReviveNoExpiredCellAfterStepBack`.
