# An open client never finds the owner after a cluster returns to a copy of its directories

An independent model tester found it. The old client failed with `NOT_SERVING` until its timeout, while a new client read the row.

## Cause

The client took every lower epoch for a stale server's response. It did the same with a lower schema version or table id, which a new test showed.

## Fix

If lookups stay older than the cache for 1 s, `TableLocator` asks the master, which responds after a read barrier. If that response is older too, it
replaces the table's schema and locations. A region server's response does not suffice: a stale schema would make valid writes fail as invalid.

## Cost

While its lookups are stale, a client sends the master up to one lookup per table and second.

## What remains

An alteration after the return reuses a schema version. A client that has cached the discarded schema of that version, and made no call in between,
is not rejected and uses its old family ids. In a simulation, its write to a discarded family was stored in a family that was added after the return.
A version has 32 bits in the binary write request, so it cannot hold the cluster time as a table id does. No fix was tried. The manual says to restart clients before such an alteration.

## Test

`RollbackTest`. `DirectoryRollbackTest#idleClientDoesNotWriteToFamilyAddedAfterRollback` shows what remains, as an expected failure.
