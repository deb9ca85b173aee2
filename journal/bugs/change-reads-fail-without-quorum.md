# After a move, flushed changes cannot be read without a quorum

**Found by** an independent model tester, on real processes.

**How it showed.** With two of three coordinators down, a scan returned all rows, and `changes` failed.

**Cause.** A new owner loaded the records of its store files, but not those of its change files.

**Fix.** It loads both. The consistency check's loop over store files is right: it tests row bounds, which change files do not have.

**Cost.** One more record to load per change file of an opened region. Not measured.

**Tests.** `StreamHistoryTest#readsFlushedChangesOfMovedRegionWithoutCoordinators`.
