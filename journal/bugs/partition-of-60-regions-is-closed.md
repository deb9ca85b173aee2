# A partition of 60 regions ended with a `CloseStream`

An independent model tester resumed a token after ten merges and ten splits. The gateway divided the partition into 66, although only one of over 64 regions may be divided.

**Cause.** The gateway counted the token's cursors, which keep the boundaries of merged regions until both sides have reached the same change.

**Fix.** Over 64 cursors only make the call list the table's regions, at most every 30 s. It divides the partition if over 64 of them overlap it.
Counting the region ids in the pages would need no master, but it counts parents beside their daughters during a catch-up.

**Cost.** While no master responds, such a call pauses for 5 s in every 30 s, and its partition stays whole.

**Test.** `ChangeStreamCallTest.keepsPartitionWhoseTokenHasMoreCursorsThanRegions`.
