# A stalled drain fenced a serving server whose log no new owner could reach

An independent model tester cut the link between two racks, which the masters both reached. One held a region server and two replicas of its log.
Its range served for about 25 s. The server was then fenced, and the range stayed offline until the partition healed. The [rule for stalled drains](drain-of-partitioned-server-never-ends.md) had introduced this.

## Cause

`StalledDrainDetector` asked only whether the master reached the log's replicas. The replay and the reads run on the new owners.

## Fix

Each report names the file servers that a region server misses. A server that serves regions is fenced only if the master and all targets reach the needed replicas, and no target misses a file server that it reaches.

Comparing counts was rejected without a trial: a master that misses two other file servers has the same count as the targets.

`StalledLogDetector` does not check the replicas either. It fences only a server whose log is stalled, which a read barrier or a write waits for.

## Cost and limits

The heartbeat response has a new field. A target of an earlier release qualifies only if it misses no file server.
One unqualified target leaves the drain stalled, and reads of files that the owner cannot reach keep failing.

## Tests

Both cases of `RackPartitionTest.keepsServingIfNoTargetReachesLog` failed without the fix.
