# On full disks, a split or move stopped the reads of its range

An independent model tester kept the file servers' disks full, and repeated splits or moves until their commits had exhausted the reserve. The last range rejected reads until space was freed.

**Cause.** A region server probes the master before it takes a range offline. That probe is a read barrier, which needs no space. So it succeeded, and the commit then waited. Merges and range deletes use the same probe.

**Fix.** `CommitQueue.probe` fails once the file servers reject region servers' appends. That is one level before the metadata log stops, so the rest of the reserve stays for a purge.
A second tester showed that a running decommissioned server defeated this and every other check for full disks: its free space counted, although it gets no new file. It is now ignored.

**Rejected.** Failing the probe in the master would make every region server report itself as disconnected, because it uses the same call for that.

**Cost.** Splits, merges, moves and range deletes stop at 32 MiB instead of 4 MiB, by default. [The moves of a drain](rejected-drain-exhausts-reserve.md) are exempt, so their ranges can still wait.

**Measured.** On real processes with the default reserve, splits stopped after 4,002, with 31.7 MiB of it left. Gets, scans, `check` and a purge then succeeded. With a reserve of 2 MiB, they also did after moves and after range deletes.

**The error.** The master retried a rejected split, merge or move for 20 s, longer than the client's first attempts wait. So a tester's calls timed out with "no response".
It now checks the space itself before the first attempt, and the client's error names the disks and has a definite outcome (`namesFullDisksInErrorOfRejectedSplit`).

**Limits.** The probe reserves nothing. A range still waits if the remaining reserve disappears before its server notices.

**Test.** `FullFileServersTest.servesReadsOfRangeWhoseCommitWouldHaveNoSpace` failed for all four operations before the fix, and `ignoresFreeSpaceOfDecommissionedServer` before the second.
