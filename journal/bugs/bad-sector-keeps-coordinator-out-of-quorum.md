# One unreadable log page kept a coordinator out of the quorum

An independent model tester made one page of a coordinator's newest log return `EIO`. The coordinator retried its start each second and never rejoined. Release 0.2.0 recovered from this fault.

**Cause.** The new recovery of a torn log reads the log before ZooKeeper does. Only its `IncompleteLogException` counted as corruption, and any other `IOException` repeated the step.

**Fix.** `LogPrefix` reports a read error as an `IncompleteLogException`, in a start and in a truncation. The member then waits for a quorum of the others and copies the leader's data.
Without such a quorum, it keeps its data and repeats the load. A write error still repeats the step.

**Cost.** A transient read error can cause a needless copy.

**The same in `generations`.** A read error failed the start. The first fix counted it as an empty disk, as a wrong checksum does.

**Regression.** An independent model tester returned `EIO` for a few seconds at the start of two coordinators. Both overwrote their intact files, and no quorum formed again.
A member now repeats the read, and responds to no peer meanwhile. It gives the file up only while a majority serves without it.
If the error is permanent and the others wait for this member, an operator must start it with an empty directory. A failure to open the file, such as a missing permission, still fails the start.

**Tests.** `CoordinatorDiskFaultTest.replacesAnUnreadableLog`, `replacesDataWhoseDiskEpochFileIsUnreadable` and `keepsDataOfMajorityWhoseDiskEpochFilesAreTemporarilyUnreadable` failed before their fixes.
