# A first load reports its own rows as skipped

**Found by** a model that read the code, as a lead of the [independent checks](../measurements/checks-after-0.4.md).

**How it showed.** Only in the simulation: a file was partly loaded, and the repetition reported the first region's range as added before. `import --bulk --load-id` repeats a file like that, and would print too low a row count. Real processes were not tried.

**Cause.** The server compared the stored operation time with that of the request, and each repetition has a new one.

**Fix.** The response has the stored time. The import keeps the times of all its attempts at a file, and counts a range as skipped only if its time is not among them.

**Cost.** None measured.

**Test.** `BulkLoadTest#reportsNoRangeOfOwnFailedCallAsSkipped`.
