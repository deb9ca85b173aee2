# Transient read errors made file servers discard intact replicas

A model's reading of the code and an independent model tester each found this. The tester needed only 3 s of errors, at a start or just after it.
On real processes, three file servers started while reads returned `EIO` for 30 s and writes worked. No master became active again.
With errors only for replica files, all three replicas of a store file were truncated to one page.

**Cause.** `BadSectors` took a page for a bad sector if a write to the same disk succeeded, and returned zeros. Four callers then made the loss permanent:

| caller | took the page for | now |
| --- | --- | --- |
| The first access to a replica | A torn tail, and truncated the file | Changes nothing and scans again later. A fence reports the replica as damaged with an unknown length, and two such replicas prevent the seal |
| Relocation | Corrupt bytes, and wrote a hole | Keeps the journal file until repair has replaced the replica, or the segment is deleted |
| Journal recovery | A torn commit, or the journal's end | Counts it as lost commits |
| The identities | An empty disk, and overwrote them | Counts it as a part of any earlier disk |

**Fix.** The probe also reads its page back without the page cache, so a disk that fails all reads has no bad sector. In the last two rows, `PartialLossCheck` refuses the start if any log segment would lose its second disk.

**Rejected.** Retries only move the duration at which data is lost. Never starting with an unreadable page would need an operator for one bad sector.

**Cost.** A journal with a bad sector grows until the repair. The first server that starts with such errors can still count as old, and is refilled.

**Test.** `TransientReadErrorTest`: 12 of its 14 cases failed before the fix.

## Three later finds

An independent model tester showed the first two on real processes, and read the third in the code.

| effect | cause | fix |
| --- | --- | --- |
| A start with read errors discarded an intact disk beside a server that was declared lost. No row was readable | `PartialLossCheck` ignored the declaration | It counts as a lost disk |
| A regression: after a repaired disk replacement, one bad sector on another server prevented that server's start | A refilled replica kept the lost disk's incarnation in its location | Repair updates a log segment's locations after three servers have confirmed their copies. Empty sealed segments do not count |
| A bad sector in `probe` kept the disk failed across restarts | The probe reads before it writes | A process's first probe overwrites it. A running server still needs a restart, because it cannot rule out a rollback |

**Failed attempt.** Updating locations only after repair's own copies missed the copies of log recovery. The inventory now finds stale locations.

**Cost.** One more catalog write for each refilled log segment.

**Test.** Four more cases of `TransientReadErrorTest`, which all failed before the fixes.
