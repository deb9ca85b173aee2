# A refused clone or undrop has taken effect

Independent model testers found it. With the only region server paused, `cloneSnapshot` and `undropTable` threw `RequestRefusedException`, and the table existed.

## Cause

The master passed on `UNAVAILABLE` from its wait after the commit, and that code promises no effect. Split, move, merge, flush and compaction reported
only their last attempt's failure. New tests showed a committed move that failed with `NOT_FOUND`, and a stored `declare-lost` that failed with `UNAVAILABLE`.

## Fix

`EffectTracker` turns a failure into `OUTCOME_UNKNOWN` once a step may have had an effect. Creations, clones, restores and all calls above use it.
The gateway reports that code as `DEADLINE_EXCEEDED`. The client ends a long call when one master has kept failing it with either code for an
`operationTimeout`; it would otherwise retry for an hour.

The first tests went through the client, and passed without the fix, because an attempt was outstanding at the timeout. Two now check the server's own code.

## Cost

Some calls that had no effect now report an unknown outcome. Released clients retry a clone whose table does not serve until their `adminTimeout`.

## What remains

No test covers the new code of a failed split, merge, flush or compaction, or of a coordinator's declaration.

## Tests

`UndropOutcomeTest` on real processes, `CallOutcomeTest`, `NodeServicesTest#reportsUnknownOutcomeOfDeclarationThatIsPartlyStored` and `AdminTest#checkTimesOutWhileMasterKeepsFailingSlowly`.
