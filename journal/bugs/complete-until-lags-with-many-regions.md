# `complete_until` is minutes old if a server has many regions of replicas

**Open. Found by** an independent model tester, on real processes. Release 0.4.0 has the same interval.

**How it showed.** With 600 regions of replicas on one server, `lag_ms` stayed below 200, and `complete_until` did not advance for two minutes. A planned switch stopped the writers for 122 s, against 10 s with 10 regions. The value errs on the safe side, so nothing is lost.

**Cause.** `complete_until` comes from the checkpoints in the region records. To bound the master's commits, `Replicator` takes them at an interval of 200 ms times the shard's regions of replicas, and at least 5 s.

**No fix was attempted.** An upper bound on the interval would remove the bound on the commits. `replication status` could request a checkpoint, as `promote` does, but each poll of a monitor would then rewrite all those records.

**Also seen, once.** Under overload, a `following` replica showed a `complete_until` in 1970 for four minutes. The tester attributes it to an idle region's head position of 0. No script repeats it.

**Test.** `ReplicaCheckpointTest#advancesCompletePositionWithin20SecondsWithManyRegions`, an expected failure.
