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
is not rejected and uses its old family ids. This is from reading the code. The manual says to restart clients before such an alteration.

## Test

`RollbackTest`.
