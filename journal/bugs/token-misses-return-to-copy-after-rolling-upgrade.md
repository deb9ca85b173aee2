# A token misses a return to a copy after a rolling upgrade

**Found by** an independent model tester, on real processes, while checking [the earlier fix](stream-mixes-histories-after-return-to-copy.md).

**How it showed.** A cluster was copied and restarted under 0.4.0, and then upgraded one process at a time. A token that the new release wrote resumed after a return to that copy, and its consumer kept a discarded row.

**Cause.** Only a master without a standby's copy of the metadata added a restart id, and a rolling upgrade has none. So the stream had no id, and its tokens had nothing to compare.

**Fix.** Every master adds an id, at the start of its term, to each stream that has none. A table that is created with a stream gets one from its table id, so only streams from 0.4.0 change their schema in a failover, and only once.

**Cost.** Clients of those tables reload the schema once. Not measured. A token that was last read while the active master ran 0.4.0 still has no id, like one that 0.4.0 wrote.

**Tests.** `StreamUpgradeTest`: `addsMissingRestartIdInFailoverToStandby`, which failed before the fix, and `keepsSchemaOfNewTableInFailoverToStandby`.
