# A lower `master.undo-period` drops undo snapshots before their listed expiry

**Found by** an independent model tester, by reading. The simulation reproduced it.

**How it showed.** The masters restarted with a period of 5 s instead of 60 s. An earlier undo snapshot was gone long before its `expires_at`.

**Cause.** A snapshot that was taken under fast clocks would expire late, so the master also drops any that it has seen for a whole period. It used the current setting, not the snapshot's own period.

**Fix.** Both rules now wait for the uptime that the snapshot has stored. A lower setting therefore frees no space of earlier snapshots: `snapshot drop` does that.

**What remains.** A snapshot of 0.4.0 has no stored uptime. It is still dropped once one master has seen it for the lowered period, as in 0.4.0.

**Test.** `UndoClockStepTest#snapshotLastsItsPeriodAfterSettingIsLowered`.
