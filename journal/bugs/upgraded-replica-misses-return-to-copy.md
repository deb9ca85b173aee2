# A replica that is upgraded after its source misses the source's return to a copy

**Found by** an independent model tester, on real processes, while checking [the earlier fix](stream-mixes-histories-after-return-to-copy.md).

**How it showed.** The source was copied and upgraded, and then the target. After the source's return to the copy, the replica stayed `following` with a current `complete_until`, and had other rows than the source.

**Cause.** The target's master recorded the source's restart id only with a newer version of the source's schema. Its predecessor under 0.4.0 had already adopted that version, without the id.

**Fix.** The master also adopts a version again if the replica lacks its latest restart id.

**Cost.** One more schema change of such a replica, after the upgrade. Not measured.

**Test.** `StreamUpgradeTest#recordsHistoryOfSourceWhoseVersionIsAlreadyAdopted`, which failed before the fix.
