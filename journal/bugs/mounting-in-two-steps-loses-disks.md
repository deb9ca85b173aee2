# Mounting the data and journal devices in two steps made intact disks count as lost

An independent model tester started three file servers with neither device mounted, then with the data devices, and then with both. No master became active again.

**Cause.** The second start checked only the newest disk that matched either identity. That was the temporary disk, whose `journal-identity` was still on the mount point.
It had no open segment, so the start overwrote the identity of the real data directory, and nothing could undo that.

**Fix.** `PartialLossCheck` covers every disk of which either directory is a part. A start without the journal is also reversible now:
the data directory's identity lists the disks for which it was current, and such a disk is current again when its journal returns unchanged.

**Cost.** An identity has up to 17 further entries, in the same page.

**What remains.** A start that is admitted on an old copy of the same journal is not reversible.

**Tests.** `WrongStartTest.recoversAfterDevicesAreMountedInTwoSteps` and `countsDiskAsCurrentWhenItsJournalReturns` failed before the fix.
`doesNotCountOldDataDirectoryAsCurrentWhenJournalReturns` shows that the new rule hides no rollback.
