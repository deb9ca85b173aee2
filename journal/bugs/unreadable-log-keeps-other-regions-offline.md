# An unreadable log kept the regions of other logs offline

**Found by** the model that fixed [the takeover in a partition](takeover-leaves-regions-offline-in-other-rack.md), in a simulation. It was not run on real processes.

**How it showed.** A server got two regions in one request, and could read the logs of only one. Neither opened.

**Cause.** The regions of one request serve together, unless the disks are full.

**Fix.** Once a replay of that request has failed, each region serves as soon as its own logs are replayed. There is no cost without a failure.

**Test.** `RackPartitionTest#opensRegionWhoseOwnersFailInBothRacks` had a second violation without the fix.
