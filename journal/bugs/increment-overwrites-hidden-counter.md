# An increment overwrites a live counter with an explicit timestamp

An independent model tester wrote a counter of 7 with its expiry time as its timestamp, and stepped the clocks ahead by 2 minutes. An increment returned 1. The same happened to a counter with a correct timestamp after a downtime that was partly a clock error, which the journal had listed as undecidable.

Updates protected a hidden cell only up to a timestamp that the master guessed. They now also protect it up to the region's highest explicit timestamp, as the row size limit did. A condition without an else branch returned false for a hidden cell, and is refused too.

A new owner first took every stored timestamp for explicit, which brought back [an earlier bug](restarted-server-rejects-increments.md). So a file reference stores the bound while a step is unconfirmed, and a replay omits increments and appends.
The log does not mark assigned timestamps, so a replayed put still counts as explicit.

Plain reads go on using cluster time. A downtime of 16 hours and an error of 16 hours look the same, so hiding the cell is wrong in one history and returning it in the other. Refusing would stop reads after every power loss.

The cost: in a region with explicit timestamps or replayed puts, an expired counter is refused for up to the length of an unconfirmed step.

Tests: `ClockCorrectionTest.incrementOverwritesNoCounterWithFutureTimestamp` and `incrementOverwritesNoCounterThatFollowsDowntimeWithError`.
