# After a purge, `table undrop` restores an older table

An independent model tester ran create, put, drop, then create, put, `drop --purge`, and then `undrop`. It succeeded with the rows of the first table.

**Cause.** An undrop takes the most recently dropped table of that name that has an undo snapshot. The released Javadoc says so, and the manual did not.

**A fix that was reverted.** Each drop marked the snapshots of earlier drops, and the master rejected an undrop from those. That broke a documented use: an application
recreates a dropped table, and the operator purges the new one and undrops the old one. The change also had to rewrite the test of that use, and it saved no data.

**Result.** The behaviour is unchanged, and the manual states it.

**Test.** `UndoTest.undropRestoresMostRecentlyDroppedTable`.
