# `table alter` printed another command's undo snapshot

**Found by** an independent model tester, on real processes.

**How it showed.** Of two simultaneous `table alter --drop-family` commands, one or both also printed the other's snapshot, in 27 of 29 runs.

**Cause.** The command printed every undo snapshot of the table that had appeared meanwhile. `table drop` did the same.

**Fix.** A snapshot records the id of the alteration that took it, and the command prints only that one. A drop prints only a drop's snapshot.

**Cost.** While the master is of 0.4.0, the new command prints no snapshot for an alteration.

**Test.** `ClientCommandsTest#concurrentAlterationsPrintOnlyTheirOwnUndoSnapshots`, on real processes.
