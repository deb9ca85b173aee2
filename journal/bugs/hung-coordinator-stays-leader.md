# A leading coordinator whose disk hangs stays ready, and a restart of another stops the quorum

**Found by** an independent model tester. 80 s after the leader's disk had hung, a healthy member restarted, and waited for the hung one. A flush gave no result.

**Cause.** The two followers' acknowledgements commit, so nothing deposed the leader. They cannot pin a quorum that excludes their own leader.

**Fix.** `DiskMonitor` tracks the writes of the log, the epochs and `generations`. If one has not returned in `coordinator.join-timeout`, the member is unready,
and shuts down on a thread of its own. It reloads when the disk returns.

**Failed attempt.** ZooKeeper's shutdown blocks on the disk before it ends the election's threads, which kept reporting the member as leader. In 1 of 15 runs,
both followers then rejoined it without end, each on the other's report. The election now ends first.

**Cost.** A stall of over 10 s on a leader now causes an election.

**Remains.** The others pin their quorum after 60 s. One that restarts earlier [waits for the hung member](../decisions/absent-replicas.md), as for any absent one.
The hung member cannot serve as its witness, because it cannot store the new incarnation. An earlier pin would only shorten the window to the 10 s of the detection, and was not tried.
`CoordinatorDiskFaultTest#servesAfterRestartBesideMemberWhoseDiskHangs` is the expected failure.

**Test.** `CoordinatorDiskFaultTest#deposesALeaderWhoseDiskHangs`.
