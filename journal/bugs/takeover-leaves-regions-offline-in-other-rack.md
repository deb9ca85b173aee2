# A takeover leaves regions offline in a rack that cannot read the log

**Found by** an independent model tester, on real processes, first in a random partition under load.

**How it showed.** Two racks of file servers and region servers were partitioned from each other, but not from the masters. A region server died. Half of its regions went to the other rack, and were still opening after 60 s.

**Cause.** A takeover chose owners without regard to the file servers that they miss, and the master asks a live owner for ever.

**Fix.** `TakeoverReachability` compares the file servers that the chosen owner has reported as unreachable with the cached records of the region's log segments and files. If that owner misses one, the region goes to a server that reaches them all, if there is one.

On real processes, the tester's script then read all 6 keys in one run, where 3 had been unreadable.

**Cost.** None for an owner that misses fewer than three file servers. Otherwise a lookup in memory per file and server, and the log may be replayed by more than four servers. It was not measured.

**Test.** `RackPartitionTest#takesOverInRackOfLog` fails without the comparison. Its first version passed without it, until it kept the followers out of the takeover.

## A second choice

The choice was made once. It was wrong if the partition was newer than the servers' reports, if no suitable server was available yet, or if the master had cached no record of a file.

**Fix.** Every 10 s, `BlockedReplayReassigner` looks for claimed, unserved regions whose owner misses a log segment that another server reaches. The owner then commits that server as the owner, without its own redo point. `RegionOpener` keeps the regions that it has claimed and not served in one set, which each leaves either to serve or to be reassigned, so the removed log has no entry for the region. `CommitRules` accepts no other change in that commit. The result is an ordinary record after a takeover, so no format changes.

**Rejected.** A fence of the owner adds its log, which is in the other rack, to those that the region needs. A commit by the master could cross the end of the replay, after which the owner acknowledges writes.

**Cost.** The regions are offline for 10 to 20 s more than after a right choice, plus the time until the partition is reported. A round reads the catalog only while such an owner has unserved regions. Nothing was measured. An owner of 0.4.0 lacks the call, and keeps its regions. If a master of 0.4.0 succeeds between the call and the commit, it rejects the commit, and the owner registers again.

**Tests.** `RackPartitionTest#reassignsRegionWhoseNewOwnerCannotReadLog` was an expected failure. `#servesNoRegionDuringItsReassignment` and `#rejectsReassignmentThatArrivesAfterRegionHasServed` cover the two races, and `CommitRulesTest#acceptsReassignmentOnlyWithAllEarlierLogs` the master's rule. In one run on real processes, with the kill at the start of the partition, three of six regions were reassigned 16 s after the takeover, and all keys were read.

## What remains

If the wrong owner itself fails before the second choice, and has logged rows of other regions, the region needs a log in each rack, and opens only when the links return. `RackPartitionTest#opensRegionWhoseOwnersFailInBothRacks` is the expected failure. Only a read of that log proves that it has no row of the region. The first version of that test left the log empty, and the region opened.
