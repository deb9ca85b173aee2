# A server that reached only some file servers kept regions that it could not read

An independent model tester cut the links between one region server and four of six file servers. Scans failed for all of the 100 s observed.

## Cause

The server's log continued on the other two, and the master acted only on stalled logs and on failed calls to itself or the coordinators.

## Fix

`FileServerPartitionDetector` compares the counts of responsive file servers, which heartbeats already carry. A server that misses three or more gets no regions,
and is fenced after 8 s and one report interval if it owns any. This applies only while the master and half of the other processes miss at most one,
so that they can fence its log and read its files. Reporting failed reads was rejected without a trial: a lost file would get each owner fenced in turn.

## Cost and limits

The server is fenced even if each of its files has a reachable replica. It keeps its regions if it misses only two file servers,
or no more than most others do: the detector compares counts, not sets.

## Test

`FileServerPartitionTest.reassignsRegionsOfPartitionedServerOnce` failed without the fix. The other test there covers partitions that all servers share.
In one run of the tester's script, the first scan returned all 30,000 rows 18 s after the partition began, and no scan failed.

## With two file servers down, or a flapping partition

The first fix did nothing while two file servers were down for everyone, because a replay may then be impossible. Each interruption of a partition also reset its timeout.

Such a server is now drained, as a stopping one is: a move needs only a flush. Heartbeats also carry the count of working disks, and the partitioned time decays instead of being reset.
The cost is that a server gets no regions for about 30 s after a long partition, and longer with dozens of file servers.

The tests `reassignsRegionsOfPartitionedServerWhileTwoFileServersAreDown` and `reassignsRegionsOfServerWithFlappingPartition` failed without this.
With two of eight file servers killed and four more cut off in turn, the tester's scans failed for all of the 65 s observed before, and none failed after. Each is one run.
