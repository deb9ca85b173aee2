# The only loaded server keeps its regions while it pauses repeatedly

Open. An independent model tester paused the owner of the only busy region for 300 ms of every 400. The scans' p90 stayed at about 280 ms for 30 s, in one run.

It is a regression: before shards were protected from evictions for their own load, that owner was fenced within 10 s. `LatencySample.isLoadOutlier` accepts any CPU share above 5% beside idle shards.
The protection stays, because the old rule declared healthy servers dead in turn without any fault. Comparing a shard's CPU share with its own busy share is untried.

`ServerWeightTest.fallsForRepeatedlyPausedShardBesideIdleShards` is the expected failure.
