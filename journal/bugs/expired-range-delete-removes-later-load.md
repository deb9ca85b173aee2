# An expired range delete removes the rows of a later load

**Found by** an independent model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** A `deletePrefix` timed out during its flush of 60 MB. A load into that range was then acknowledged, and its row was readable. The delete committed afterwards, and removed it.

**Cause.** Only puts and updates consulted the delete's lock. A load whose keys no memtable has needs no flush, so it overtook the delete.

**Fix.** Before a load queues for its own lock, it waits for the range deletes that then overlap its rows. A delete that starts later is concurrent with the load, so either order is valid, and a series of deletes cannot starve it. The waiting load holds no lock, and no delete waits for a load's lock, so there is no deadlock.

**Rejected.** Rejecting the load at its commit while a delete runs. It would write its files again, and frequent deletes could starve it.

**Cost.** Such a load waits for the delete's flush, as a put does.

**Tests.** `CallOutcomeTest#loadWaitsForExpiredRangeDeleteOnlyWithinItsRange`, with the mutant `load-awaits-range-delete`. On real processes, 3 of 3 rows were lost before the fix, and none of 3 with it.
