# Regions stayed in a rack without their files, if the other rack had two file servers

**Found by** an independent model tester, on real processes, as two bugs.

**How it showed.** Two racks with two file servers each were partitioned. After a takeover, the regions in the wrong rack never opened. After a move, reads failed while `check` was ok.

**Cause.** The master examined only owners that missed three file servers, but a file that is written in such a partition has two copies. It also took each server in a file's record for a holder, although a record lists the targets of a repair, which the partition prevents.

**Fix.** Two missed servers suffice. The mover and the reassigner judge by `FileHolders`, an inventory of the file servers. The first choice of a takeover still uses only cached records, so it may be revised after 10 to 20 s.

**Cost.** One more inventory every 10 s for each of the two, only while some server is partitioned. It was not measured.

**Tests.** `RackPartitionTest#takesOverInRackOfTwoFileServers` and `#returnsRegionToRackWithBothCopiesOfItsFile`. The first version of the latter failed despite the fix: its row had apparently been flushed before the partition.
