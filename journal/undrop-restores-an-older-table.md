# After a purge, `table undrop` restores an older table

An independent model tester ran create, put, drop, then create, put, `drop --purge`, and then `undrop`. It succeeded with the rows of the first table.

**Cause.** The client takes the newest remaining snapshot of a drop of that name, and nothing recorded a later drop. Dropping the newest undo snapshot had the same effect.

**Fix.** The commit of every drop marks the snapshots of earlier drops of that name as superseded. The master rejects an undrop from such a
snapshot, whichever client sends it, and its error names the `snapshot clone` command that restores the earlier table.

**Cost.** An operator whose application has recreated a dropped table can no longer purge that table and undrop the first. The second step is now a clone.
`UndoTest#undropRestoresMostRecentlyDroppedTable` asserted that sequence, and now drops without a purge.

**What remains.** A purge by 0.2.0 left no mark, which matters until the snapshots from before the upgrade expire.

**Tests.** `UndoTest#rejectsUndropAfterPurgeAndKeepsSnapshotOfEarlierTable` and `#rejectsUndropAfterDropOfNewestUndoSnapshot`.
