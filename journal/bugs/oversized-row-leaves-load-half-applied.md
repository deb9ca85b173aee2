# A row that outgrows its limit leaves a load file half applied

**Found by** the model that fixed [a related rejection](load-is-rejected-for-unrelated-row.md), as what remained of it.

**How it showed.** On real processes, a file spanned two regions, and a row of the second was too large together with its stored cells. The import failed with `the file is partly loaded`, and the first region kept its row.

**Cause.** Only a row's own region knows its stored size, and it checked that after the earlier regions had committed.

**Fix.** If a file exceeds the region of its first key, that server only checks it. The client then has every other region check its part, and only then sends the parts to be applied.

A server of 0.4.0 ignores the request's mode. So a check carries an operation time that such a server rejects as stale, and the client then leaves that part unchecked.

**Cost.** A file that spans regions is sent and validated once more, and those bytes count against a rate limit. A file within one region costs nothing more. The time was not measured.

**Remains.** A change between the check and the last commit can still stop the file: a write that grows the row, a dropped family, or a change stream that is enabled. The error says that the file is partly loaded, and a repetition completes it once the cause is gone.
No fix was built. Applying the rest despite a new stream would hide those rows from its consumers, and anything else needs a commit across regions.

**Tests.** `BulkLoadTest#changesNoRegionIfRowOutgrowsLimitWithStoredCells`. `changesNoRegionIfStreamIsEnabledBetweenTwoRegions` shows what remains.
