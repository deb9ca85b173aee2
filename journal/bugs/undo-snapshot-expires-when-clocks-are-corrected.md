# An undo snapshot that was seconds old expired when the corrected time was confirmed

**Found by** an independent model tester, on real processes.

**How it showed.** All hosts booted two days behind, a table was dropped, and the operator corrected and confirmed the time. 11 s after the drop, `table undrop` found no snapshot.

**Cause.** The expiry was a cluster time, which was two days too early.

**Fix.** The snapshot also stores an uptime, and expires when both have passed. Waiting for a confirmed time before storing the expiry was rejected, because a wrong time can look confirmed.

**Cost.** A stop of the cluster that only wall clocks measured extends the period. A snapshot of 0.4.0 has no uptime.

**Test.** `UndoClockStepTest#snapshotLastsItsPeriodAcrossConfirmedStepForwardAndFailover` replaces the test that expired a snapshot by a step of the clocks.
