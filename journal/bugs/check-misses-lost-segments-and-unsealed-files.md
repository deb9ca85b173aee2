# `check` passed while a log segment had no copy, or a referenced file was not sealed

An independent model tester saw `ok: true` in both states, while showing other bugs. The rows were unreadable, or became so at the next failure.

**Cause.** `ConsistencyChecker` skipped the segments of live logs, because they come and go, and never compared a log's record with the catalog. Of a store file it tested only that its record existed.

**Fix.** It reads the log records before and after the inventory, and reports a segment that both list and that is absent or has no intact replica. It also reports a referenced store file that is not sealed.

**Cost.** Two reads of each log record per check.

**What remains.** Open segments needed [a later fix](check-misses-unserved-region-and-open-segment.md).

**Tests.** `LostRecordTest.checkReportsSegmentOfLiveLogWithoutCopy` and `checkReportsReferencedFileThatIsNotSealed` failed before the fix.
