# A joining file server ignores a witness whose own join has ended

An independent model tester found it in the [new joins](older-coordinators-miss-added-file-servers.md). Two servers were added while only one old server ran. One of them completed its join, and the other stayed unready, although two ready servers had recorded it.

## Cause

A witness that was joining itself did not count, and was never asked again.

## Fix

It is asked again, and stores new evidence once its join is complete. That costs one status call per round and joining witness.

## Test

`CoordinatorRollbackTest#acceptsWitnessThatHasCompletedItsOwnJoinMeanwhile`
