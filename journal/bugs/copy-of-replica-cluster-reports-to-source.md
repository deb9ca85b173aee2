# A copy of a replica's cluster reports to the source as the replica

**Found by** an independent model tester, on real processes.

**How it showed.** The real target was down, and a copy of its directories ran at other addresses. The source showed `following`, and `promoted` after an exercise in the copy.

**Cause.** A report was identified only by its replication id, which the copy has too.

**Fix.** The source stores the target's cluster id, and rejects reports with another. `replication create` supplies it, and for an older replication the first report does.

**Cost.** A target that moves to other addresses is `failing` until `replication create` is repeated.

**Tests.** `ReplicationTest#rejectsReportFromCopyOfTargetCluster`.
