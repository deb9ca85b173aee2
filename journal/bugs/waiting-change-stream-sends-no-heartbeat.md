# A waiting change stream sends no heartbeat through the gateway

An independent model tester suspected it, from the code. A test with a gateway and a byte limit showed it. A caller could not tell such a stream from a dead one.

## Cause

The gateway sent heartbeats only between two reads, and a read can wait for memory or a rate limit for any time.

## Fix

A timer sends them while the call waits, at most once a second, with the unchanged token.

## Cost

One timer per read. That was not measured.

## Test

`ChangeStreamCallTest#sendsHeartbeatsWhileReadWaitsForRateLimit`
