# A region server backdates changes after a pause of its virtual machine

An independent model tester paused the machine of the only region server for 25 s. `changes --start-time`, with a time inside the pause, then lacked 345 of 511 later puts under an age limit of 30 days, and 25 of 520 without one. 0.4.0 lacked none.

The [fix for backdated puts](paused-region-server-backdates-puts.md) fenced a silent server only when its silence mattered to an age limit. A change's position is a time too.

At first, the usual timeout therefore applied if any table had a change stream. Without a stream, the puts before the first heartbeat still got timestamps that were behind by the pause, up to 1% of the shortest age limit.
A fence for every cluster was rejected, because it would undo the [fix for partitioned masters](partitioned-masters-depose-each-other-and-fence-all-servers.md).

The server now [detects its pause itself](paused-region-server-backdates-puts.md#second-fix-a-clock-reading-after-each-arrival), and every write waits up to 10 s for the master's vote. That file has the cost.

Tests in `PausedHostTest`: `pausedRegionServersBackdateNoChange` and `pausedRegionServersBackdateNoTimestampWithinToleranceOfAgeLimit`.
