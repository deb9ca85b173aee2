# A load stayed half applied because of an unrelated row

An independent model tester loaded a file across two regions. The second stored a row of 20 MiB, and the file had another of 13 MiB there. Only the first region got its rows, and neither a repetition nor a compaction helped.

**Cause.** A load read no row, so it added the largest loaded row to the largest stored ones, whatever their keys.

**Fix.** If that bound is exceeded, `LoadSizeCheck` looks up the stored size of each row that could be too large, 64 in each task.

**Cost.** Beside a row near the limit, a load looks up most of its keys while its range is locked. That was not measured.

A row that really is too large with its stored cells [was fixed later](oversized-row-leaves-load-half-applied.md).
A check of all regions in advance would send the file twice, and a write could still invalidate it.

**Test.** `BulkLoadTest.loadsLargeRowBesideAnotherLargeRow`.
