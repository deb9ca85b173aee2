# An open client never finds the owner after a cluster returns to a copy of its directories

An independent model tester found it. The old client failed with `NOT_SERVING` until its timeout, while a new client read the row.

## Cause

The client took every lower epoch for a stale server's response. It did the same with a lower schema version or table id, which a new test showed.

## Fix

If lookups stay older than the cache for 1 s, `TableLocator` asks the master, which responds after a read barrier. If that response is older too, it
replaces the table's schema and locations. A region server's response does not suffice: a stale schema would make valid writes fail as invalid.

## Cost

While its lookups are stale, a client sends the master up to one lookup per table and second.

## A write into the wrong family

An alteration after the return reused a schema version and a family id. A client that had cached the discarded schema of that version, and made no call in between,
was not rejected. In a simulation, its write to a discarded family was stored in a family that was added after the return.

A change to the set of families of a table from an earlier master term now skips a random number of versions, below 262,144 (`SchemaVersions`). Servers already require the exact version, so released clients are protected too.
The time was rejected as a source: a version has 32 bits in the write request, so it could count only seconds, and a burst of alterations or a wrong clock would repeat one.

Two histories still collide with a probability of about 1 in 262,144 per cached version. The bound shrinks with the remaining versions: by calculation, to about 77,000 after 10,000 such changes.
A released client whose discarded version is the higher one fails until its restart.

## Test

`RollbackTest`, and `DirectoryRollbackTest#idleClientDoesNotWriteToFamilyAddedAfterRollback`, which failed for all six seeds before the fix.
