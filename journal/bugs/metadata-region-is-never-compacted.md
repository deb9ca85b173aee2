# Without automatic compaction, the master stopped committing

Two independent model testers set `region.automatic-compaction=false`, which `cluster start --set` gives to every process. At 200 files in the metadata region no commit
succeeded, and after a restart no master became active.

**Cause.** The metadata region inherited that setting and `region.max-file-count`, and no command can compact it.

**Fix.** The metadata region always compacts, and has no limit on its files. The second part lets a cluster that is already above the limit start, and covers a small
`storage.max-file-size`, with which compaction cannot get below it.

**Cost.** Nothing slows the metadata's writes if its compactions fall behind.

**Test.** Both cases of `MetadataCompactionTest` timed out without the fix.
