# An undeclared outage of four of eight servers fills the other disks

A model tester measured this cost of [repairing files without redundancy](undeclared-outage-leaves-files-without-redundancy.md) on real processes. Eight disks of 70 MiB were half full of 4 + 3 shards, and four servers died in sequence. The free space of the others fell from 30 MiB to 7 to 12 MiB, while 5 of 25 files regained redundancy. Imports stalled at the fifth or sixth batch of 4 MB. Before that change, six batches just fitted. No data was lost.

**Cause.** A file that survives no further loss may take the same space as after a declaration, whether or not all such files fit.

**Open.** No fix was attempted. Keeping a quarter free would admit more writes, but leave more files to be lost with the next disk.

**Test.** `ShrunkClusterTest#keepsQuarterFreeWhileFourOfEightServersAreDead` is the expected failure.
