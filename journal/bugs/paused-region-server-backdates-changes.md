# A region server backdates changes after a pause of its virtual machine

An independent model tester paused the machine of the only region server for 25 s. `changes --start-time`, with a time inside the pause, then lacked 345 of 511 later puts under an age limit of 30 days, and 25 of 520 without one. 0.4.0 lacked none.

The [fix for backdated puts](paused-region-server-backdates-puts.md) fenced a silent server only when its silence mattered to an age limit. A change's position is a time too.

If any table has a change stream, the tolerated silence is now at most 1 s, so the usual timeout decides.

The cost, not measured: in such a cluster, region servers that reach neither the master nor a coordinator are fenced after 10 s, as in 0.4.0. A cap for every cluster was rejected, because it would undo the [fix for partitioned masters](partitioned-masters-depose-each-other-and-fence-all-servers.md).

What remains: without a stream, the puts before the first heartbeat get timestamps that are behind by the pause, up to 1% of the shortest age limit. A read of a time range can miss them.

Tests in `PausedHostTest`: `pausedRegionServersBackdateNoChange`, and the expected failure `timestampIsBehindAfterPauseWithoutChangeStream`.
