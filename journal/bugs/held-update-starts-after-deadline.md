# A held update starts after its deadline, and replaces a later put

**Found by** an independent model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** A region server was killed under conditional writes with a deadline of 100 ms. They failed with an unknown outcome, and the caller then put the same cells. The conditional writes applied up to 0.85 s after their deadline, and replaced those puts.

**Cause.** The new owner holds a request while its region opens. The scheduler checks the deadline of a write only before its first step, and that step had only held it. Batches of puts check the deadline in each step, but updates did not.

**Fix.** Each attempt of an update checks the deadline, until one has been admitted to the row. That covers conditional writes, increments and appends. Range deletes and loads are never held, and held reads were already checked. It has no cost.

**Left as it is.** An update that began to read its row in time [can still finish late](range-delete-starts-after-deadline.md).

**Tests.** `CallOutcomeTest#startsNoUpdateThatHasWaitedForOpeningPastItsDeadline`, with the mutant `update-deadline`. On real processes, 45 puts were replaced after 274 timeouts before the fix, and none after 286 with it.
