# A region never moves to its files if the racks' region servers are partitioned too

**Found by** an independent model tester, on real processes, first in a random partition under load.

**How it showed.** A partition leaves a region's owner without a copy of a file, and also without a link to the region servers that have one. Reads fail until the links return. `check` reports the region, and the master logs a failed move every 10 s.

**Cause.** [The move to the files](region-stays-in-rack-without-its-files.md) is an ordinary one: the owner calls `PrefetchRegions` and `HandOver` on the target. The tests of that fix kept the links between region servers.

**Fix.** The request for such a move names the master as a relay, which forwards both calls to the target. The protocol is unchanged: the owner already rolls back after any failure, and the target's commit is a compare-and-set. An owner of 0.4.0 ignores the relay, and calls the target directly.

**Rejected.** Omitting the prefetch does not suffice, because the handover needs the same link. A fence of the owner would make the target replay a log in the owner's rack, and so stop the writes too. Other moves get no relay, since the balancer could then take a region away from its files.

**Cost.** Up to 4 MiB of rows per batch pass through the master, within its limit on pending requests. It was not measured.

**Test.** `RackPartitionTest#movesFlushedRegionWithoutLinkBetweenRegionServers`, which was an expected failure. In one run of the tester's script, the region moved and its read succeeded.
