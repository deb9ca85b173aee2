# After a corrected clock jump, failovers give unknown outcomes

An independent model tester set all clocks a day ahead across writes and a compaction, and corrected them. Three kills of the region's server then gave 2 and 10 unknown outcomes in two runs.

The compaction had discarded deduplication records with ids from the future, and a region rejects every id up to the newest one that it has discarded.
Each first attempt was therefore stale, and one without a response could not be retried.

Flushes and compactions now discard by the [stable time](../docs/architecture.md#steps-of-cluster-time) if that is earlier, which also helps the released clients.
A client that kept its ids ahead was rejected: its first operation would still be stale, and its records would stay for the size of the jump.

The cost: after a downtime, records stay longer by its length, for at most 24 hours.

By the code, the symptom remains in a region that did discard an id from the future. That takes an earlier release, an error of over 24 hours, or, more than
`storage.receipt-retention` into the error, the erasure of an increment's or append's result by `table compact` or a range delete. The deadline for erasure has priority there.
So do range deletes beyond the 16 KiB of ids that a region keeps. No operation is lost or repeated in these cases.

Tests: `ClockCorrectionTest.retriesIncrementWithLostResponseAfterCorrection` and `retriesRangeDeleteWithLostResponseAfterCorrection`, which failed before the fix.
`retriesIncrementWithLostResponseAfterErrorBeyondStepDelay` shows what remains, and is expected to fail.
