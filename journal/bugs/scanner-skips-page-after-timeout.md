# A scanner skips a page after its caller's timeout

An independent model tester found it. With `readNextPage().orTimeout(...)` and a paused server, a scan ended normally with 900 of 1,000 rows.

## Cause

The scanner advanced when a page arrived, although the caller's future had already failed. `PageReader` did the same. Writes tested only
`isCancelled`, so they were retried after `orTimeout`, and reads ignored both.

## Fix

`PageBuffer` keeps a page until it has completed a caller's future, for both kinds of reader. Every other operation ends its retries once its future is done.

## Cost

Each read allocates one more future. That was not measured.

## What remains

A timeout on a derived future, as in `readNextPage().thenApply(...).orTimeout(...)`, is invisible to the client. The function then receives the page.

## Tests

`AbandonedCallTest#timedOutFutureConsumesNoPage` and `#timedOutFutureEndsRetriesOfEveryOperation`.
