# After a downtime, a restarted region server rejects increments of later counters

An independent model tester stopped a cluster for 60 s, then created a counter with an age limit, and restarted the region servers. With correct clocks, increments of the expired counter failed for 67 s.

An update must not overwrite an expired cell that precedes a pending step of cluster time. A region server took its first heartbeat for the last step, so a restarted or added server protected every cell that was older than the process.

The master now dates the pending steps by their stored ages, and sends those times in each heartbeat. The time of the last step alone would not suffice: a master failover is a short downtime,
and would extend an earlier, long one to every cell before the failover. So `UpdateReader` reads each cell without only the downtimes that follow its timestamp.

Tests: `ClockCorrectionTest.restartedServerRestartsCounterThatFollowsDowntime`, which failed before the fix with and without a failover, and `restartedServerOverwritesNoCounterThatPrecedesClockError`.

## Cost

- Two numbers per pending downtime in each heartbeat. An update that finds a hidden cell reads its row up to once more per pending downtime, and once at the end.
- In one [ambiguous history](ambiguous-clock-errors.md#what-no-rule-can-prevent), a hidden cell has an explicit timestamp that is later than the step. A later restart protected that cell by accident, and no longer does: the history equals this bug's.

## Remaining

By the code, these still count every pending downtime for a cell that precedes the last step:

- A master whose time is unconfirmed sends no history, so a server's start counts as the last step.
- A jump is pending too, or a rule with a provisional time has expired the cell.

The rejection of time-range deletes does not depend on a server's start, and is unchanged.
