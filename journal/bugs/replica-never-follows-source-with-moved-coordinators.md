# A replica never follows a source that has a new cluster id behind the same seeds

**Found by** an independent model tester, on real processes.

**How it showed.** The source's coordinators moved, which gives it a new cluster id. Each repeated `replication create` failed with "belongs to another cluster", until the target's servers restarted.

**Cause.** `SourceClients` replaced a client only if the seeds differed, and a client keeps its first cluster id.

**Fix.** Each command stores a random `command_id` in the replica's schema. Clients belong to a `SourceConnection`, which includes that id, so a repetition replaces them all. The error alone replaces none, so a replica follows no copy unasked.

The tester proposed to store the source's cluster id. That would not have ended [the stale state](repeated-replication-create-reports-stale-state.md) after a repetition with the same seeds.

**Cost.** A repetition aborts the pages in transit. The command and the target's servers must be upgraded: with those of 0.4.0, only other seeds or a restart replace the clients.

**Test.** `ReplicaReconnectionTest#followsSourceWithNewClusterIdOnlyAfterRepetition`.
