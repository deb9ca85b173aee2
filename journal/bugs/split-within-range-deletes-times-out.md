# A split within thousands of range deletes times out

**Found by** a model that read the code, as a lead of the [independent checks](../measurements/checks-after-0.4.md).

**How it showed.** Only in the simulation. A change stream retained 3,900 range deletes, and a split at a key of 4 KiB within them ended after 30 s with an unknown outcome and no cause. Real processes were not tried.

**Cause.** Both daughters get each range delete, with the split key as a bound. Their commit exceeded 30 MiB, and the master repeated the split because that error is retryable.

**Fix.** The split is rejected at once if a daughter would have over 11 MiB of range deletes, and the error names the remedies. That is the share of a record that does not block writes.

**Remains.** Such a region splits only at a shorter key, or after those changes have expired. Leaving the bounds unchanged would avoid the growth, but a later merge would then report each delete twice, and a master of 0.4.0 verifies the merged record.

**Test.** `ChangeStreamTest#rejectsSplitAtLongKeyWithinThousandsOfRetainedRangeDeletes`.
