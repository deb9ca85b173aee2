# A corrupt last commit of the journal passed as a torn write

[The replica format](../decisions/replica-format.md) had this as a known limit. It lost nothing by itself, because a seal distrusts one restarted replica. But the server counted as intact, however long ago that commit was synced.

**Fix.** The journal's [checkpoint](incomplete-journal-move-loses-logs.md) has the number of the last synced commit. A start that finds less counts the disk as old.

**What remains.** Commits since the last disk epoch, normally 2 s, are still covered only by the seal's rule.

**Test.** `WrongStartTest.doesNotTakeCorruptLastCommitForTornWrite` failed before the fix.
