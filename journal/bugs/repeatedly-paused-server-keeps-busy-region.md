# The only loaded server kept its regions while it paused repeatedly

An independent model tester paused the owner of the only busy region for 300 ms of every 400. The scans' p90 stayed at about 280 ms for 30 s, in one run.

## Cause

It was a regression of the [protection of loaded shards](loaded-server-is-fenced-as-stalled.md). `LatencySample.isLoadOutlier` accepted any CPU share above 5% beside idle shards.

## Fix

`ExternalPauseMeter` measures how late a sleeping thread wakes, less its time on a run queue and the collector's pauses. A shard that loses over 25% of its time in that way is not protected.

Comparing the CPU share with the busy share was rejected without a trial: a loop that shares its CPUs under its own load has the same figures as the paused one, which were 0.15 and 0.90.

## Cost and limits

One field in the request report, and one thread per region server that wakes 20 times a second. Pauses under 100 ms count only in part, and nothing is measured without `/proc/thread-self/schedstat`.
Garbage collections and a lack of CPUs still count as load.

## Tests

`BalancerTest.fencesOnlyLoadedServerIfItsPausesAreExternal` and two cases of `ServerWeightTest.fallsForRepeatedlyPausedShardBesideIdleShards` failed without the fix.
With the tester's script, the p90 returned to 2 ms or less within 10 s. The concurrent appends that had caused false deaths caused no death or demotion on two CPUs.

## Pauses under 100 ms

This case is open. An independent model tester paused the owner for 65 ms of every 90. No region moved in three runs, and the p90 rose from 3 ms to about 70 ms in two and to over 3 s in one.
The meter sleeps 50 ms and ignores delays under 50 ms, so it sees none of those pauses. `ExternalPauseMeterTest.countsPausesOf65MillisInEvery90` is expected to fail.

No fix was tried. A shorter sleep would still miss pauses under 50 ms. It would also count more of a loaded process's waits for a safepoint, which could get that process fenced.

Later, the [health policy](../decisions/health-policy.md) took a sleep of 20 ms and a threshold of 45 ms, and that test passes.
