# After an interrupted flush, a bulk writer reports success for rows that failed

An independent model tester found it. `flush` was interrupted during an outage. The next `flush` and `close` returned normally, with 0 of 1,000 rows stored.

## Cause

The interrupted flush stayed queued, and took the failures for a future that nobody awaited. A cancelled or timed-out `flushAsync` did the same.

## Fix

An interrupt completes the future of a blocking call, and an outcome that came first is returned instead. `BufferedBulkWriter` clears its failures
only if it was the one to complete the caller's future. A flush on a stopping event loop fails if rows are still outstanding; no test reaches that race.

## Cost

An interrupt now ends the retries of every blocking write, whose outcome was already reported as unknown.

## What remains

A caller that ignores a flush's future without completing it has received the failures.

## Tests

`BlockingClientTest#interruptedFlushConsumesNoFailure` and `AbandonedCallTest#cancelledFlushConsumesNoFailure`.
