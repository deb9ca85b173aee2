# A loaded server was evicted and fenced as stalled

**Found by** a rerun of an independent model tester's script: rounds of 300 concurrent one-byte appends to a cell of 1 MiB, without a fault.

**How it showed.** The master logged "it is stalled, and 1 evictions have timed out" for one owner after another. On two CPUs it did so in one of one run each of
release 0.2 and of the code before the fix, so it is no regression. On four CPUs, one run of each had no death.

**Cause.** The balancer compared the heartbeats of the only loaded shard with those of idle shards. Its busy time includes pauses, so it could not tell a working event loop from a paused one.

**Fix.** Each shard reports its event loop's CPU time. A shard with much of it is [not fenced, and keeps some or all of its weight](../../docs/internals/master.md#slow-and-new-servers).
Three runs on two CPUs then had no death and no demotion.

**Cost.** One field in the request report. A shard that is both slow and has over four times the median's CPU time keeps its regions while it responds to heartbeats, unless its [pauses are external](repeatedly-paused-server-keeps-busy-region.md).
Servers of earlier releases report no CPU time, and are judged as before.

**Tests.** In `BalancerTest`, `evictsNothingFromServerThatIsStalledByItsLoad` and two cases of `fencesStalledServerOnlyIfItLacksCpuTime` failed without the fix.

## Slow disks that all servers share

**How it showed.** With every sync of every file server delayed by 7 s for 45 s, the only writing server was declared dead in four terms, and three masters resigned. A delay of 2 s caused neither.

**Cause.** An idle log needs only read barriers, which need no disk, so it counted as progressing.

**Fix.** File servers report a slow disk probe in their status. While that leaves fewer than two fast disks, `SharedDiskStallDetector` makes the master ignore log stalls, its own included.
A file server that only region servers reach counts as fast, so a partitioned master still resigns. With that delay, and then 20 s of blocked syncs, a run had no death or resignation. Without the fix it had three changes of master.

**Cost.** One field in the status. A server whose log stalls for another reason keeps its regions until 5 s after the disks recover. Two fast disks among many slow ones turn the rule off.

**Test.** `SharedDiskStallTest.keepsMasterAndOwnerWhileAllDisksAreStalled` failed without the fix, with 4 and with 40 file servers.

## What remains

**Cold starts.** Twice, a server without regions was declared unresponsive after about 1 s, while a whole cluster started on two CPUs that also ran a build.
