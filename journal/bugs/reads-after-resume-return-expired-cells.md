# With correct clocks, reads and increments just after a suspend use expired cells

An independent model tester got a cell that had expired 7 hours earlier, for some hundred milliseconds after a resume: 34 of 1,120 gets in a rerun. Without a clock majority, every get returned it. The tester suspected that an increment would continue such a counter. On real processes without a majority, an expired counter of 7 became 8.

The cause is that of [the lost puts](puts-after-resume-expire.md), but only timestamps consulted the lag.

Under a lag, a get now reads its row at both times, and is refused if they differ. An update does the same. A scan is refused if its region's oldest timestamp may have expired, because two pages end at different time budgets and cannot be compared.
Reading at the later time was rejected: one wrong clock would then hide live cells.

The cost: while no majority responds after a downtime or suspend, scans of a region with expiring cells wait. Before, they returned the expired cells. Without a lag, a read costs one more reading of the wall clock, which was not measured.

Tests: `LaggingTimeTest.readsReturnNoExpiredCell` and `incrementRevivesNoExpiredCounter`.
