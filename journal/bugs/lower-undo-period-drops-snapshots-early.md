# A lower `master.undo-period` drops undo snapshots before their listed expiry

**Found by** an independent model tester, by reading. The simulation reproduced it.

**How it showed.** The masters restarted with a period of 5 s instead of 60 s. An earlier undo snapshot was gone long before its `expires_at`.

**Cause.** A snapshot that was taken under fast clocks would expire late, so the master also drops any that it has seen for a whole period. It used the current setting, not the snapshot's own period.

**Fix.** That rule now also waits for the uptime that the snapshot stores. For a snapshot of 0.4.0, it waits for the interval from its creation to its expiry. A lower setting therefore frees no space of earlier snapshots: `snapshot drop` does that.

**Failed attempts.** The first had only the uptime. The next tester showed on real processes that snapshots of 0.4.0, which have none, still went after 16 and 21 s instead of 100 s. The second had only the interval, and a third tester showed that it includes an unconfirmed step back, which kept a snapshot for 30 days.

**Tests.** `UndoClockStepTest#snapshotLastsItsPeriodAfterSettingIsLowered` and `#snapshotExpiresAfterUndoPeriodIfDropFollowsUnconfirmedStepBack`. Only a run on real processes covers the snapshots of 0.4.0.
