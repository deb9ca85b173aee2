# A requested split at an existing boundary was merged away

An independent model tester requested a split at a key at which the region had already split by size. The call succeeded, and an automatic merge removed the boundary after the quiet time instead of 7 days.

**Cause.** The master and the server returned success without changing the boundary's cause.

**Fix.** The owner commits the record with the cause and time of a request. A split by load keeps its permanent protection.

**Cost.** One commit for such a request.

**Test.** `AutomaticMergeTest.keepsBoundaryOfSplitBySizeOnceItIsRequested` failed without the fix.
