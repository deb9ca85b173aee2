# Pauses of all processes got the loaded server fenced

An independent model tester paused all server processes together for 200 ms of every 500, while a client appended to a cell of 1 MiB. A run of that script fenced two servers in 60 s. No data was lost.

## Cause

It was a regression of the [eviction of paused shards](repeatedly-paused-server-keeps-busy-region.md). `LatencySample.isPausedExternally` compared a shard's pauses with a constant, although every other owner had them too.

## Fix

The pauses must exceed those of the median shard by 25% of the time.

## Cost and limits

If most shards are paused, a loaded one among them keeps its regions even if a minority has no pauses.

## Tests

Two cases of `ServerWeightTest.fallsForLoadedShardOnlyIfItsExternalPausesExceedMedian` failed without the fix. Two runs of the tester's script had no fence or eviction.
