# A rate-limited scan with a short timeout retries without a delay

An independent model tester suspected it, from the code. The client's simulation showed it. On real processes, a later tester saw no more CPU time for `export --timeout 500ms` than with 30 s, so it may need longer delays than that run had.

## Cause

An operation fails at once if a rate limit's delay exceeds its remaining time. Scan pages, change pages and load files then start again with a new timeout. With an operation timeout of about 1 s, every delay exceeded it, so each rejection caused the next request at once.

## Fix

An operation that would start again waits for the delay, or for its timeout.

## Cost

None is known.

## Test

`ReadTest#waitsForRateLimitWhoseDelayExceedsOperationTimeout`
