# A change reader skips changes after `completeOnTimeout`

An independent model tester found it. A consumer that polled with `readNextBatch().completeOnTimeout(null, ...)` never saw 89 to 135 of 300 writes, and its later tokens were past them.

## Cause

`ChangePoller` advanced its cursors when a page arrived, and ignored whether the caller's future accepted the batch. It refused further reads only after an exceptional completion. The [same mistake in scans](scanner-skips-page-after-timeout.md) had been fixed without a search of the other readers.

## Fix

Every reader now delivers through `PageBuffer`, which keeps a result until it has completed a caller's future. A change reader cannot repeat a failed fetch, so its buffer also keeps a failure for the next read.

Letting a cancelled reader continue, as a scanner does, was rejected: the documented contract is that it fails, and an aggregate relies on that to stop reading.

## Cost

One more future per batch. That was not measured.

## Tests

`CompletedReadTest#changeReaderSkipsNoChange` and `#readsFailAfterCancellation`.
