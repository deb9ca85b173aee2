# A takeover leaves regions offline in a rack that cannot read the log

**Found by** an independent model tester, on real processes, first in a random partition under load.

**How it showed.** Two racks of file servers and region servers were partitioned from each other, but not from the masters. A region server died. Half of its regions went to the other rack, and were still opening after 60 s.

**Cause.** A takeover chose owners without regard to the file servers that they miss, and the master asks a live owner for ever.

**Fix.** `TakeoverReachability` compares the file servers that the chosen owner has reported as unreachable with the cached records of the region's log segments and files. If that owner misses one, the region goes to a server that reaches them all, if there is one.

On real processes, the tester's script then read all 6 keys in one run, where 3 had been unreadable.

**Cost.** None for an owner that misses fewer than three file servers. Otherwise a lookup in memory per file and server, and the log may be replayed by more than four servers. It was not measured.

**Test.** `RackPartitionTest#takesOverInRackOfLog` fails without the comparison. Its first version passed without it, until it kept the followers out of the takeover.

## What remains

The choice is made once. It can be wrong if the partition is newer than the servers' reports, if no suitable server is available yet, or if the master has cached no record of a file. `RackPartitionTest#reassignsRegionWhoseNewOwnerCannotReadLog` is an expected failure. A repair must take a region from a live owner that may be about to open it, which was not attempted for lack of time.
