# After a downtime and a rule change, a time-range delete is rejected or erases hidden cells

An independent model tester found the rejection, and a model-written test the loss. [An earlier fix was reverted](ambiguous-clock-errors.md#regressions).

Under a version limit, the delete rewrote its column, so that it uncovered no older version. A cell that only the change's provisional time had expired could be neither kept nor omitted.
The delete was rejected for the downtime's length. Afterwards it omitted the cell, which was lost if the downtime was a clock error.

## Fix

`VersionCutoffs` logs the delete unchanged, after a delete of everything below the oldest version that is visible at the earliest time of the change. Such versions are hidden at every time.
That includes those that the memtable has dropped and a replay can restore, which the reverted fix had missed. The cost is up to three more reads of the column, while a change is provisional.

## What remains

The column is still rewritten, with both defects, in four cases.

| case | reason |
| --- | --- |
| A later put of an older timestamp is within the limit only if the provisional cell has expired | [No cutoff fits both histories](ambiguous-clock-errors.md#what-no-rule-can-prevent) |
| The request puts a cell before the delete, or the new rule has an `expireOnAll` | The same conflict can arise. The harmless requests of these kinds are not told apart |
| The family's rule has changed again | A time within the provisional interval can give a result that neither end gives |

## Tests

`ProvisionalDeleteTest` compares random puts and deletes with a model, across crashes, flushes, compactions and a correction. All 8 cases failed without the fix, and 5 without the cutoff.
In `ClockCorrectionTest`, `deletesVersionAtOnceAfterDowntimeAndRuleChange` and `timeRangeDeleteLongAfterRuleChangeDuringErrorSinceRestartKeepsCell` were expected failures. Two narrower ones replace them.
Three tests had demanded the rejection. They now demand that the delete is served, and that the cells are right after the correction.
