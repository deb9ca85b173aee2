# Small loads starve a large one under a byte limit

An independent model tester suspected it, from the code. A test of the token bucket showed it. It was not tried on real processes.

## Cause

All loads saved their tokens in one account, and a smaller one took them first.

## Fix

The largest waiting load has an account of its own. It passes that on when it has run, or after 10 s without an attempt. A load of a middle size can still wait for as long as both larger and smaller ones saturate the limit.

A queue of the loads was rejected, because a load needs the tokens of both its table and its client, and two queues can block each other.

## Cost

The tokens of up to one file can stay unused in the other account.

## Test

`TokenBucketTest`
