# A deposed master fences every healthy region server

**Found by** a model, in [a fault run on five machines](../measurements/combined-history-check.md#a-deposed-master-fences-healthy-servers). An independent model tester repeated it with a partition of 12 s.

**How it showed.** The active master was cut off from every process, and a standby took over. When the link returned, the old master fenced the logs of all region servers, and every region was recovered again.

**Cause.** The old master had declared them dead during the partition. Their revocations could never commit, but the fences ran beside those, were retried until they succeeded, and name no term.

**Fix.** Each attempt to fence follows a read barrier on the master's own log, which ends a deposed term. The fences during an activation, when the term has no log yet, follow a read of the master record.
A master that reaches no region server also [gives no verdict any more](partitioned-masters-depose-each-other-and-fence-all-servers.md), but that alone does not suffice: one server on its own machine may still respond.

**Cost.** One round trip to the file servers before each fence. It is part of the times in that entry.

**Remains.** A master that is deposed between its barrier and its fence still fences that server, on which it had reached a verdict while it held the term.

**Tests.** `PartialPartitionTest#deposedMasterFencesNoHealthyServerAfterPartition`, which was an expected failure, and `LastingPartitionTest#deposedMasterThatReachesOneServerFencesNoOther`. That one also passes without the barrier, so `#fencesDeadServerOnlyAfterReadBarrierHasConfirmedTerm` checks the order itself.
