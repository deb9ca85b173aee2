# Without a quorum of coordinators, a transient write error on two disks stops a log

**Found by** an independent model tester, on real processes. This bug is open.

**How it showed.** Two of three file servers got `EIO` or `ENOSPC` for 2 s. No read or write succeeded in the 18 s after the disks worked again, and they resumed with the quorum. One disk suffices if another replica was dropped earlier. No acknowledged write was lost.

**Cause.** A replica whose journal commit has failed stays failed, and rejects barriers too. So [the writer's retries](file-server-pause-stops-reads-without-quorum.md) cannot succeed, and a new segment needs the catalog.

**Not fixed.** After a failed write or sync, the replica's content on disk is unknown. A fix needs a failed replica that becomes writable again, or a segment that is created without the catalog. The recovery of a log relies on neither happening, so no fix was attempted.

**Test.** `LogWithoutCoordinatorsTest#resumesAfterWriteErrorsOnTwoDisks`, an expected failure.
