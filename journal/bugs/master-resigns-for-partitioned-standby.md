# A working master resigned for a standby with the same partition

An independent model tester partitioned both masters from three of six file servers, and killed a region server whose log was on those.
The master could not fence that log, and resigned. Neither master could load the metadata, so none was active for the 45 s observed.

## Cause

Region servers that reached more file servers counted as evidence that the standby did. The [rule for shared partitions](partitioned-majority-keeps-its-regions.md) had lowered that from most servers to one.

## Fix

A standby's probes name the file servers that it [reaches](master-resigns-for-starting-standby.md). A failed fence ends a term only if a standby reaches one that the master misses.
One region server counts as most only if a standby misses at most one file server, or no more than that server.

## Cost and limits

The probe has a new field. A standby of an earlier release counts as missing none. With several standbys, a partitioned one can still win the election.

A master whose own log stalls while most logs progress still resigns for any standby. That takes about 2 s, in which a standby may not have probed every file server. No fix was tried.
`keepsMasterWhoseLogStallsIfStandbySharesPartition` is expected to fail.

## Tests

Both cases of `RackPartitionTest.keepsMasterIfStandbySharesPartition` failed without the fix: one for most servers, and one for a single server.
