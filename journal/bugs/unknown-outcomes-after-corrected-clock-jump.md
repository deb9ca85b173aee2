# After a corrected clock jump, failovers give unknown outcomes

An independent model tester set all clocks a day ahead across writes and a compaction, and corrected them. Three kills of the region's server then gave 2 and 10 unknown outcomes in two runs.

The compaction had discarded deduplication records with ids from the future, and a region rejects every id up to the newest one that it has discarded.
Each first attempt was therefore stale, and one without a response could not be retried.

Flushes and compactions now discard by the [stable time](../decisions/confirmed-time.md#the-problem) if that is earlier, which also helps the released clients.
A client that kept its ids ahead was rejected: its first operation would still be stale, and its records would stay for the size of the jump.

The cost: after a downtime, records stay longer by its length, for at most 24 hours.

The erasure of an increment's or append's result, by `table compact` or a range delete, still discarded ids from the future. It now keeps the record with an empty result.
A retry of that one operation gets an unknown outcome, and the deadline for erasure is unchanged.

## What remains

The symptom remains in a region that did discard an id from the future. That takes an earlier release, an error of over 24 hours, or range deletes beyond the 16 KiB of ids that a region keeps.
No operation is lost or repeated in these cases.

Clocks that fall behind have the same effect, because new ids then precede the discarded ones. An independent model tester saw it once, 2 s after a correction, when the client had probably not yet learnt the time.
`retriesIncrementWithLostResponseWhileClocksAreBehind` shows it, and is expected to fail. So is `retriesIncrementWithLostResponseBeforeClientObservesCorrection`.
Dating ids by the stable time was rejected by reading. That time stays ahead for 24 hours after some corrections, and `ErasurePolicy` erases the results of ids from the future, so correct clocks could give unknown outcomes.

A rule could prevent most of it, and was not built: a region would store the intervals of its discarded ids, and not only their end, through every split, merge and move.
Lowering that end after a correction was rejected, because a delayed copy of a request could then be applied twice.

Tests: `ClockCorrectionTest.retriesIncrementWithLostResponseAfterCorrection`, `retriesRangeDeleteWithLostResponseAfterCorrection` and `retriesIncrementWithLostResponseAfterErasureOfResultsDuringError`, which failed before their fixes.
`retriesIncrementWithLostResponseAfterErrorBeyondStepDelay` and `retriesRangeDeleteWithLostResponseAfterManyRangeDeletesDuringError` show what remains, and are expected to fail.
