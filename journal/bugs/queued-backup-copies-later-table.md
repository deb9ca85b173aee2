# A queued backup job copied a later table of the same name

**Found by** a model, as an untried lead from reading the code.

**How it showed.** In the simulation: eight jobs run, a ninth waits, and its table is dropped and created again. The job then succeeded with the new, empty table, as the newest backup of that location.

**Cause.** The job's row held only the table's name, and the snapshot is taken when the job runs.

**Fix.** The master stores the table's id in the row, and takes the snapshot only of that table. Otherwise the job fails with `NOT_FOUND`. A job that has its snapshot still survives a drop. A job that a master of 0.4.0 starts or runs goes by the name.

**Cost.** One optional field per job. Nothing was measured.

**Test.** `BackupJobTest#queuedBackupDoesNotCopyLaterTableOfSameName`, with and without a failover. It was not tried on real processes.
