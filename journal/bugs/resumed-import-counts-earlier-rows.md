# A resumed import counts earlier rows as its own

**Found by** an independent model tester, who read the code.

**How it showed.** Only in the simulation. An earlier import had loaded the start of a file. The resumed one skipped that, loaded the rest, and lost the response. Its repetition reported nothing as skipped, so `import` would print too high a count. No row was wrong.

**Cause.** A region joins the adjacent ranges of a load, and keeps the later operation time. The [times of its own attempts](first-load-reports-its-rows-as-skipped.md) then made the import claim both.

**Fix.** `LoadAttempts` keeps the skipped ranges of failed calls too.

**What remains.** By the code, the count is still too high if the earlier range follows the new one in one region, which takes a merge between the two imports.

**Cost.** None measured.

**Test.** `BulkLoadTest#reportsEarlierRangeAsSkippedAfterOwnFailedCallHasContinuedIt`. It fails if each call starts without skipped ranges, as before.
