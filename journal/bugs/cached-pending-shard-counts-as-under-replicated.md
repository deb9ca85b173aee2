# A rebuilt file counted as under-replicated while a cached record listed its shard as pending

A model saw `ShrunkClusterTest#convergesAboveReservedSpace` time out after an unrelated change of the simulated schedule. It then did so with 3 of 24 other seeds. It was shown only in simulation.

**Cause.** An inventory reloaded a cached record only if a responsive server contradicted it. A record that was read during a rebuild listed the dead server and the pending target, and neither did. Repair had finished, and only the report was wrong.
By the code, an active master corrects such a record at its next attempt to repair the file. The test's reporting client repairs nothing.

**Fix.** An inventory also reloads the records of erasure-coded files with pending targets. The three seeds then passed.

**Cost.** One batched read for the running changes of each inventory. It was not measured.

**Test.** `ShrunkClusterTest#reportsRebuiltFileAsHealthyAlthoughCachedRecordHasPendingShard` fails without the fix.
