# An undo snapshot is dropped while a file server restarts

**Found by** an independent model tester, on real processes.

**How it showed.** One of four file servers was low on space, and another was killed and restarted. `table undrop` failed within a minute of the drop,
although three failure domains had space throughout.

**Cause.** A file server that did not serve counted as having no space, and eviction starts after 2 s.

**Fix.** A file server counts as having space unless it reports otherwise, is being decommissioned, or is declared lost.

**Cost.** During a long outage the remaining disks can fill up while undo snapshots stay. `snapshot drop` frees them.

**Later.** The eviction was [removed](undo-snapshot-is-dropped-early.md).

**Test.** `UndoExpirerTest.countsSpaceOfFileServerThatIsDown` failed without the fix.
