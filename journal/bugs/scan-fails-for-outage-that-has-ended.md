# A scan fails for an outage that has ended

A model found it by reading the code. A scanner reads one page ahead. If that read timed out while the caller was busy with the previous page, the caller got the failure later, although the cluster served again.

## Cause

`PageBuffer` kept the failed future until a read had consumed it.

## Fix

A read that finds a failed fetch starts another. The cursor has not moved, so no row is skipped. This replaces the clearing after a delivered failure. A failure that lasts costs one more attempt.

## Test

`ReadTest#repeatsPrefetchThatFailedInEarlierOutage`. It was not run on real processes.
