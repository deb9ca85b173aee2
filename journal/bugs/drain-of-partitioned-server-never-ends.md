# The drain of a partitioned server never ended

An independent model tester killed two of eight file servers, and partitioned a region server from four more, so that it was [drained](server-keeps-regions-that-it-cannot-read.md). Two cases then hung for all of the 85 and 92 s observed:

- The other region server crashed and restarted. The partitioned one got its regions, and could not read their log.
- The partitioned server also could not reach one of its two targets. Half of its regions stayed, and were unreadable.

## Cause

A move waits for the region's opening, whose replay is retried without end. `Placement` chose the emptiest target for each retry, which the unreachable one remained. Nothing followed a failed drain.

## Fix

`DrainFailures` excludes a target process after a failed move, until all have failed. That also applies to a stopping server.

`StalledDrainDetector` fences a partitioned server that has lost no region for 10 s. If it still serves any, the master must first reach two replicas of each open segment of its log, and one of each sealed segment.
Without that condition, a fence that cannot complete would stop regions that work. The [targets must reach them too](stalled-drain-fences-a-serving-server.md).

Taking an unopened region from its live owner was rejected without a trial: its record already names that owner's log, so it would need a new kind of commit.

## Cost and limits

A drain whose first flush takes over 10 s becomes a replay. After a failed move, a drain spreads its remaining regions less evenly.
A server keeps its regions if it reaches no target and the master cannot reach its log's replicas.

## Tests

Four cases of `PartitionedDrainTest` failed without the fix. `keepsServingIfNoTargetIsReachableAndLogCannotBeFenced` covers the condition on the fence.
A variant in which the masters miss two running file servers passed without the fix, and was removed.
In one run each of the tester's scripts, the table served 19 s after the crash, and 11 s after the partition.
