# A server that reached only some file servers kept regions that it could not read

An independent model tester cut the links between one region server and four of six file servers. Scans failed for all of the 100 s observed.

## Cause

The server's log continued on the other two, and the master acted only on stalled logs and on failed calls to itself or the coordinators.

## Fix

`FileServerPartitionDetector` compares the counts of responsive file servers, which heartbeats already carry. A server that misses three or more gets no regions,
and is fenced after 8 s and one report interval if it owns any. This applies only while the master and half of the other processes miss at most one,
so that they can fence its log and read its files. Reporting failed reads was rejected without a trial: a lost file would get each owner fenced in turn.

## Cost and limits

The server is fenced even if each of its files has a reachable replica. It is not fenced if it misses only two file servers,
or while two that are not declared lost are down for the master too.

## Test

`FileServerPartitionTest.reassignsRegionsOfPartitionedServerOnce` failed without the fix. The other test there covers partitions that all servers share.
In one run of the tester's script, the first scan returned all 30,000 rows 18 s after the partition began, and no scan failed.
