# An undeclared outage of four of eight servers filled the other disks

A model tester measured this cost of [repairing files without redundancy](undeclared-outage-leaves-files-without-redundancy.md) on real processes. Eight disks of 70 MiB were half full of 4 + 3 shards, and four servers died in sequence. The free space of the others fell from 30 MiB to 7 to 12 MiB, while 5 of 25 files regained redundancy. Imports stalled at the fifth or sixth batch of 4 MB. Before that change, six batches just fitted. No data was lost.

**Cause.** A file that survives no further loss could take the same space as after a declaration, whether or not all such files fitted.

**Fix.** Such a file passes the free quarter only if the replicas of all degraded files fit. `check` now warns of every erasure-coded file without redundancy. Before, it warned only after 15 minutes of under-replication.

**Rejected by reasoning.** Always keeping the quarter is simpler, but would leave files without redundancy on disks that can hold them all.

**Cost.** If not all files fit, fewer regain their redundancy until the operator adds space or declares the servers lost. Repair still uses the space above the quarter, which 0.4.0 left to writes.

**On real processes.** In one rerun, 20 to 26 MiB of 72 stayed free, and 2 of 25 files regained redundancy. All six batches were written, which left at most 1 MiB.

**Tests.** `ShrunkClusterTest#keepsQuarterFreeWhileFourOfEightServersAreDead` was the expected failure. `#warnsOfFileWithoutRedundancy` covers the warning.
