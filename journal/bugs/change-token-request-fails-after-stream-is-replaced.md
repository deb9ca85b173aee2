# A request for a change token fails after its table or stream was replaced

An independent model tester found it. After an undrop, a restore, or a stream that was disabled and enabled, `getOldestChangeToken` failed with "the change token cannot resume table", although the caller had given no token. Through the gateway that was `INVALID_ARGUMENT`, which clients do not retry.

## Cause

A seek took its table id and stream id from the cached schema of its first attempt. The server rejected that schema, and the new one failed the check that is meant for tokens.

## Fix

A seek whose stream is replaced starts again. Adopting the ids of the first response instead would still fail if the stream is replaced between two regions.

## Cost

One more round of requests, once per replacement.

## Tests

`CompletedReadTest#returnsTokenOfStreamThatReplacedCachedOne`.
