# A reused load id blocks the resumption of its first load

**Found by** an independent model tester, on real processes. No data was lost.

**How it showed.** A table was split at `g` and `p`. An import of `b` and `x` under `--load-id job` was followed by one of `h` under the same id, which succeeded although it lies between the first one's keys. The unchanged repetition of the first was then rejected as having other rows.

**Cause.** `LoadHandler.runAttempt` records no range in a region that gets no row of the file, but `checkLoadName` checked that region too.

**Fix.** A file is rejected only if one of its rows lies in a range that its name has covered with other rows. Every loaded row lies in a recorded range, so no key applies twice under one name.
The probes before a new load still stand for its whole key range, so a changed input that has dropped the rows of a region stays rejected. The probe for a repetition asks only about the lowest key, because a merge can bring the other rows into that key's region.

**Rejected by reading.** A range in each region without rows would have refused the import of `h`. But it costs a commit in each such region, and sparse loads would displace the ranges that other loads need for their resumption.

**Cost.** One pass over a file's keys for each check, only if its name has other rows in its range.

**Tests.** `TransferCommandsTest#bulkImportRepeatsLoadAfterReuseOfIdInRegionWithoutItsRows` and `BulkLoadTest#rejectsNamedFileOnlyIfItHasRowInRangeOfOtherRows`. The mutant is `load-name-probe`.

## What remains

The import of `h` still succeeds, as under 0.4.0. `TransferCommandsTest#bulkImportRejectsReusedIdInRegionWithoutItsRows` is the expected failure.
If the first load was interrupted, its resumption can record a range around `h`, as after a merge. A repetition of the import of `h` is then rejected, and changes nothing.
