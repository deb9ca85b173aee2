# A value that a table and its clone had both erased stayed on disk

**Found by** an independent model tester. 16 minutes after `delete-range` and `table compact` on both tables, the value was in three replicas of a packed file.

**Cause.** A region server added a store file's size once per reference. The clone's references to the other parts made up for the rewritten part, so the packed file counted as fully live.

**Fix.** `SharedFileUsage` counts each store file of a physical file once. A packed file is fully live only if each part has a reference that is not partial. The sizes of partial references
are estimates, and those of a clone can overlap. A compaction's output is neither packed nor partial, so each reference causes at most one rewrite.

**Cost.** Packed files that a clone shares are rewritten in more cases. After a split, the other users of a packed file no longer wait for a daughter's rewrite. Neither was measured.

**Test.** `ErasureTest#erasesPackedFileThatTableAndCloneReference`, which also requires that no commit follows in the next 15 minutes.
