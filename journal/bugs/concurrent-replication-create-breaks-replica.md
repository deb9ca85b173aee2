# Two concurrent `replication create` calls leave a replica that never follows

**Found by** an independent model tester, on real processes.

**How it showed.** Both calls failed, and the replica was `failing` until its table was dropped.

**Cause.** Each call replaced the other's target at the source. The loser then removed its own, which was the only one.

**Fix.** A call first adds its target beside the others, and replaces them only once its table exists. The loser finds the winner's table in a second attempt, and succeeds.

**Cost.** Two more calls per command. A source of 0.4.0 still replaces targets at once.

**Tests.** `ReplicationTest`: `followsAfterConcurrentCreations` and `replacesTargetOfDroppedReplica`.
