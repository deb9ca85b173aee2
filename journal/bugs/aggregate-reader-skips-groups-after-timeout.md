# An aggregate reader ends without most of its groups

An independent model tester found it. With `completeOnTimeout` of 10 ms, 341,043 to 382,709 of 400,000 groups were missing, and the reader ended normally.

## Cause

`AggregateCursor` tested whether the caller's future was done, then combined and took the groups, and ignored the result of `complete`. The timeout fired on another thread in between.

## Fix

The cursor completes a future of its own, and `PageBuffer` delivers it, as for [change readers](change-reader-skips-changes-after-timeout.md).

## Cost

One more future per read. That was not measured.

## Tests

`CompletedReadTest#aggregateReaderKeepsGroupsWhoseFutureCompletesDuringDelivery`, which completes the future from the transport, between that test and the delivery.
