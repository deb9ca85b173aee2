# One small batch with an unknown family killed the gateway

An independent model tester sent 100,000 entries, under 3 MB, to a table with 255 other families. The gateway exited with an `OutOfMemoryError`.

**Cause.** The Java client created one exception per row, whose message listed all families, and the batch kept them all.

**Fix.** The message lists about 150 characters of names and the total count. The rows of a batch share equal failures.
The gateway's estimate for a parsed write includes room for an exception per entry.

**Test.** `GatewayMemoryTest.reportsUnknownFamilyInEveryEntryOfBatch`, in which every entry names a different family, lost its gateway without the fix.
