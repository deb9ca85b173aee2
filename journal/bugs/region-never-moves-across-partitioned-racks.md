# A region never moves to its files if the racks' region servers are partitioned too

**Open. Found by** an independent model tester, on real processes, first in a random partition under load.

**How it shows.** A partition leaves a region's owner without a copy of a file, and also without a link to the region servers that have one. Reads fail until the links return. `check` reports the region, and the master logs a failed move every 10 s.

**Cause.** [The move to the files](region-stays-in-rack-without-its-files.md) is an ordinary one: the owner calls `PrefetchRegions` and `HandOver` on the target. The tests of that fix kept the links between region servers.

**Why it is open.** No fix was attempted, for lack of time. Omitting the prefetch does not suffice, because the handover needs the same link. A fence of the owner would make the target replay a log in the owner's rack, and so stop the writes too. The master would have to relay both calls, or the owner would have to commit the flushed region to the target.

**Test.** `RackPartitionTest#movesFlushedRegionWithoutLinkBetweenRegionServers`, an expected failure.
