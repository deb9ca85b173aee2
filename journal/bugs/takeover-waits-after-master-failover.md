# After a master failover, the takeover waited for a cluster that was not starting

A model found this in a [9-minute fault test](stalls-in-long-fault-tests.md), at 424 s of seed 9245. Two of three region servers and the master had failed. The new master fenced their logs at once,
but gave the survivor no region for 1.1 s, until another server returned. The ranges stalled for 3.8 s.

**Cause.** While fewer servers are alive than have died, takeovers wait until none has joined for 1.5 s, so that the first server of a starting cluster does not get every region.
A new term counted its own start as a join, and so the first heartbeat of each survivor.

**Fix.** Only a server that owns no region counts as joining.

**Cost.** If the masters and most region servers restart while a few keep running, those few can get the first takeovers, and the balancer corrects that. It was not measured.
A surviving shard without regions still causes the wait.

**Test.** `RecoveryTest#recoversMostServersWithinOneSecondOfMasterFailover` took 1.8 simulated seconds without the fix. The case was not repeated on real processes.
