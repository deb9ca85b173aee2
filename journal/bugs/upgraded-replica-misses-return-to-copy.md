# A replica that is upgraded after its source can miss the source's return to a copy

**Found by** an independent model tester, from the code, while checking [the earlier fix](stream-mixes-histories-after-return-to-copy.md).

**How it showed.** Only in the simulation, where a replica whose history was cleared never recorded it again. Such a replica would stay `following` after its source's return to a copy.
It did not reproduce in 2 runs on real processes that upgraded the source and then the target. Probably the target's first report bound its cluster id, which gave the source's schema a new version.

**Cause.** The target's master recorded the source's restart id only with a newer version of the source's schema. Its predecessor under 0.4.0 may already have adopted that version, without the id.

**Fix.** The master also adopts a version again if the replica lacks its latest restart id.

**Cost.** One more schema change of such a replica, after the upgrade. Not measured.

**Test.** `StreamUpgradeTest#recordsHistoryOfSourceWhoseVersionIsAlreadyAdopted`, which failed before the fix.
