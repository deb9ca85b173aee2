# After a corrected clock jump, a Spark write is lost or hides later puts

An independent model tester found it on real processes. A table was written on two servers while the clocks were 1 h ahead. After their correction, a job without a timestamp column did not replace an earlier put in one table, and hid a later put in another.

## Cause

The job took the timestamp of the first region's owner for all regions. Each owner has its own sequence, and after a step back these stay at different values. The hidden put was a regression of [taking the timestamp from the cluster](spark-write-lost-with-wrong-driver-clock.md).

## Fix

`TimestampAssignment` asks every owner twice. The first pass takes the maximum of their timestamps, and the second waits until each owner's clock has reached it. If that would take over 10 s, the job fails before its first write. The second pass also raises each sequence, so a job that runs during a jump precedes the puts after the correction.

A response names the ranges that its server serves, so a stale location cannot hide an owner. The regions of servers of 0.4.0 are skipped. Spark is the only user of the request.

Raising all sequences to the maximum instead of refusing was considered, and not built: that bound would have to survive a failover before the job's first write.

## Cost

Two sequential round trips per owning shard and job. The job waits while any region is unavailable, and is refused until the time has caught up with the table's timestamps, also if the table has one region.

## What remains

A raised sequence is durable only with the owner's next write. If the job starts during a jump and an owner fails before that write, the next owner has a lower sequence, so after the correction the job's cells hide later puts.

Letting every explicit timestamp that is not in the future raise the sequence would close this. It was rejected on reading: `MutationResolver` treats a timestamp that equals the sequence as assigned, so a second region would no longer record it as explicit, which updates need during an unconfirmed step.

If only servers of 0.4.0 hold the table, the job still takes the driver's clock, as in that release. A tester's driver that was 60 s behind then wrote 100 rows that stayed behind earlier puts.

## Tests

`JobTimestampTest`, of which six cases failed before the fix, and `LookupTest#asksEachOldServerOnceForTimestamp`. `JobTimestampTest#jobThatRanDuringJumpAndFailoverHidesLaterPut` shows what remains.
