# A restarted server confirms a flush that it never made, and a snapshot lacks its rows

**Found by** an independent model tester, on real processes with heartbeats every 5 s.

**How it showed.** One owner paused during a snapshot, and the other restarted between two heartbeats. The snapshot and a backup succeeded with 500 of 1,000 rows.

**Cause.** A server flushed whatever regions it had, even none, as any incarnation, and responded with an empty message. The master inferred the rest from
unchanged owners. By the code, a region that was lost during its flush, or whose opening had failed, counted as flushed too.

**Fix.** The request names an incarnation and key ranges. The server confirms a range only if open regions cover it, and none has an entry from before the request in a memtable.
The master repeats the request for the other ranges, and fails after 20 s without a confirmation. A redo point is no proof, since that of an idle region never advances.

**Cost.** A flush or snapshot no longer waits indefinitely for a region that is opening. It fails retryably.

**Test.** `MaintenanceProofTest.snapshotHasRowsOfServerThatRestartsBeforeItsFlush` lost one of its two rows without the fix. The lost region has no test of its own.
