# The restart of a partitioned standby made the working master resign

An independent model tester restarted the standby while [both masters missed the file servers of a dead server's log](master-resigns-for-partitioned-standby.md).
The active master resigned about 1 s later, and none became active until the links were repaired.

## Cause

A standby reported the file servers that it missed. That list is empty until a new process has listed the file servers, so the standby counted as reaching all.

## Fix

A standby reports the file servers that it reaches. The master counts every other one that it knows as missed.

## Cost and limits

The probe's list changes its meaning, which no release had used. A second field distinguishes an empty list from a standby of an earlier release, which still counts as missing none.

A second tester showed an older trigger: a file server stops, and the master compares its own view with standby reports from before that. It resigned in five of five runs, and a successor was active within 2.2 s.
No fix was tried. `keepsMasterWhenFileServerStopsIfStandbySharesPartition` is the expected failure.

## Tests

Both cases of `RackPartitionTest.keepsMasterIfStandbySharesPartition` that restart the standby failed without the fix.
