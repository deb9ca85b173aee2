# The changes of a table with few writes never expire

**Found by** an independent model tester, on real processes.

**How it showed.** After three retention periods, `changes` still printed a deleted value.

**Cause.** Only change files expire, and nothing limited the age of a memtable.

**Fix.** A host flushes a table whose entries have been unflushed for a sixteenth of its retention.

**Cost.** One flush per host and table in that time, if it has writes: every 90 minutes for a retention of 1 day, and every 4 s for the minimum.

**Tests.** `ChangeStreamTest#expiresChangesOfTableWithFewWrites`.
