# A metadata commit was logged in part, and a table lost its regions

Independent model testers found two triggers on 0.4.0. A merge whose record exceeded 16 MiB removed both parents and added no region, with no fault.
A master that was killed during the split of a record above 8 MiB left neither the parent nor its daughters. The only records of the range's files were gone.

**Cause.** The master wrote its commits through the path of a client's batch, which treats each row by itself. It rejected a value above 16 MiB, deferred a row above 8 MiB until a heartbeat had announced a long step,
and could reject a row above 1 MiB on nearly full disks. It logged the other rows in each case. A later tester showed a third trigger: a compaction's garbage rows were logged without the record that drops their files, and the next master deleted live files.

**Fix.** `WriteHandler.writeAtomically` admits the whole request first. `RowApplier.applyAtomically` then applies the rows without validation or reads, so none can fail or wait, and logs one entry.
An exception after the first row aborts the log. Every commit of the master takes this path, whatever its kind. `MetadataEdit` remains the only limit on a row's size.

**Rejected.** Removing only the announcement leaves the merge's loss. Ending the term at a rejected row would end every later term too.

**Cost.** Not measured. A commit does less work than before.

**Test.** `LargeRecordTest.commitsAllRowsOrNoneIfMasterCrashes`, with the mutant `atomic-metadata-write`.
