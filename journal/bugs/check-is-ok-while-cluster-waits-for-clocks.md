# `check` is ok while an upgraded cluster waits for absent hosts

An independent model tester upgraded a cluster of 0.1.0 from which three of six file servers had been removed. No table was served, as documented, but `check`
was ok after 10 s, and `node list` showed no awaited process.

**Cause.** The master reported only the waits of its file service. The wait of `ClusterClock` for a majority of the hosts was only in its log and in errors.

**Fix.** If cluster time is still unknown after 3 s of voting, `check` has an `AVAILABLE` violation, also when all hosts respond but disagree. The unresponsive
processes count as awaited, for `node list`, the alert and the master's `/health/ready`.

**Cost.** The active master is not ready during that wait.

**Test.** `ClockMajorityTest#masterReportsWaitForHostsIfNoTimeIsStored`.
