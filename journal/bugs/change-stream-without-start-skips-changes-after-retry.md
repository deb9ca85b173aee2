# A gateway change stream without a start skips changes after an early retry

An independent model tester found it with Google's Java client. A connection was reset 3 s after a `ReadChangeStream` with neither `start_time` nor tokens began, and the stream omitted a put without an error.

## Cause

The gateway chose the start, but sent no token until the first change or heartbeat, by default after 5 s. Without a token the client repeats its original request, which starts at the new present.

## Fix

Such a call begins with a heartbeat. A retry before that response still starts later, and the gateway cannot tell it from a new call. The caller has then seen no sign that the stream had started.

## Cost

One message per call without a start.

## Tests

`ChangeStreamCallTest#sendsTokenFirstIfRequestHasNoStart`, which got no response before the fix.
