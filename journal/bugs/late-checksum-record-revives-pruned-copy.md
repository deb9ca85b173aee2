# A late checksum record lets a backup reuse a copy that is being deleted

**Found by** a model that read the code, as a lead of the [independent checks](../measurements/checks-after-0.4.md).

**How it showed.** A cancelled job's write of a checksum record was delayed, and so was a `prune`'s deletion of that copy. The record arrived, the next backup reused the copy and succeeded, and then the deletion arrived. On real processes with SeaweedFS behind a proxy, the restore then failed for a missing file.

**Cause.** A pruning deletes a copy's record before the copy, and a backup took an existing record as proof that no deletion had been sent.

**Fix.** Before a pruning deletes copies in an object store, it writes an empty marker with a random name. While any marker exists, a backup reuses only the files of the newest manifest. A pruning that has deleted all unused copies removes the markers.

**A wrong first test.** It let the interrupted job resume, and passed without the fix. The job must have ended, so that the late record belongs to the file's only copy.

**Cost.** Three more requests per pruning, and a listing per backup. Between a failed `prune` and the next complete one, an interrupted backup uploads its new files again.

**Remains.** A master of 0.4.0 neither writes nor reads markers.

**Test.** `SharedLocationTest#deletionInTransitRemovesNoCopyWhoseChecksumRecordArrivedLate`.
