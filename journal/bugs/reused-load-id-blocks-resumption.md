# A reused load id blocks the resumption of its first load

**Open.** Found by an independent model tester, on real processes. No data is lost.

**How it showed.** A table was split at `g` and `p`. An import of `b` and `x` under `--load-id job` was followed by one of `h` under the same id, which succeeded although it lies inside the first one's range. The unchanged repetition of the first was then rejected as having other rows.

**Cause.** `LoadHandler.runAttempt` records no range in a region that gets no row of the file, but `checkLoadName` checks that region too.

**Considered.** No fix has been tried. A check of only the regions with rows would accept a changed input that has dropped the rows of a region. A range in each region without rows costs a commit there, and displaces the ranges of other loads.

**Test.** `TransferCommandsTest#bulkImportRejectsReusedIdInRegionWithoutItsRows` is the expected failure.
