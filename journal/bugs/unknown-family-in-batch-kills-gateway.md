# One small batch with an unknown family killed the gateway

An independent model tester sent 100,000 entries, under 3 MB, to a table with 255 other families. The gateway exited with an `OutOfMemoryError`.

**Cause.** The Java client created one exception per row, whose message listed all families, and the batch kept them all.

**Fix.** The message lists about 150 characters of names and the total count. The rows of a batch share equal failures.
The gateway's estimate for a parsed write includes room for an exception per entry.

**Test.** `GatewayMemoryTest.reportsUnknownFamilyInEveryEntryOfBatch`, in which every entry names a different family, lost its gateway without the fix.

**The same with long keys.** Another model tester sent 100,000 entries without mutations, with binary keys of 630 bytes. Each failure quoted its escaped key, 500 MB in all,
and the gateway exited. That message no longer has the key, which `RowFailure` holds anyway. `RowWrite` now abbreviates every failure to 500 characters, whatever its cause,
and `RetryPolicy` every rejection of a server. **Cost:** a longer message loses its middle. `RetryTest.boundsTheFailureOfEachRow` failed without the fix.
`GatewayMemoryTest.reportsMissingMutationInEveryEntryWithBinaryKey` sends the tester's request.
