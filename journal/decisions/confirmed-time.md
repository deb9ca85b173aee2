# Proved downtimes and a confirmation replace pending clock steps

[A later design](time-interval.md) replaces the confirmation by age, the proof by a suspend, and most choices under "What cannot be decided".

## The problem

0.3.0 treated every downtime and step of cluster time as a *pending step* for 24 hours, and kept five lists of them. A rule change in that period got a
*provisional* time, which later steps revised in tables, snapshots and restores. Each fixed history had added a field: `RetiredRules` had seven. Eight known issues
remained, with 24 expected failures in `ClockCorrectionTest`. Plain use suffered too: after a stop overnight, an expired counter refused increments for 12 hours, and no command ended that.

[The new rules](../../docs/guides/clocks.md) remove the cause, which was a guess where evidence or an operator is needed.

## The model

A Python search compared the cluster's times with the true time in all histories of four events: 173,598 states, in 14 s. A tick was 8 hours. The events were a tick, `clock confirm` under correct
clocks, a step to an error of 0, ±1, ±2 or ±600 ticks, and a reboot of all hosts for 0, 1, 2 or 100 ticks that ends with any such error. No error lasted 24 hours. A proved downtime changes no difference
from the true time, so it needs no event. The model omits voting, tolerances and the exemption of cells that follow a step. `ClockHistoryTest` checks the real class in the same way, with random histories.

Option A has one *trusted time* that excludes all unconfirmed steps, for updates and timestamps. Option B checks updates at the earliest recent time, and dates cells by a *latest time* that includes the downtimes.
Neither erased or overwrote a live cell, or expired one by a relaxation. They differ in these counts of states:

| history | states | timestamp is behind: A | B | relaxation returns expired cells: A | B |
| --- | --- | --- | --- | --- | --- |
| No error, or no reboot | 1,220 | 0 | 0 | 0 | 0 |
| One error that a master sees start and end, with reboots | 1,145 | 373 | 0 | 16 | 0 |
| Several such errors | 2,492 | 1,079 | 0 | 77 | 0 |
| One error that starts or ends in a reboot | 8,955 | 1,491 | 1,118 | 28 | 6 |
| Several errors, one of them such | 159,785 | 60,745 | 32,717 | 1,116 | 192 |

A was the plan, and would have lost puts that 0.3.0 keeps. B is built. The last two rows are the limit below. They also count clocks that boot behind the stored time, for which the code assigns no timestamp.
The trusted time survives only for tables without an age limit, so that a corrected boot 200 days ahead does not move their timestamps.

## What cannot be decided

In each pair, the disks and all clocks are equal.

| history | equal history | choice |
| --- | --- | --- |
| All hosts are off for 16 hours | They reboot at once, 16 hours ahead | Refuse what would destroy a hidden cell, until the command |
| A suspend of 16 hours | A short one, after which the hardware clock is 16 hours ahead | The same under a running master. While no master runs, the boot clock is believed |
| All hosts are off for 1 hour | They are off for 16, and boot 15 hours behind | Serve puts, because ingest must survive a power loss unattended. Their cells expire early |
| After a downtime of 16 hours, a counter is written and expires | The step was 15 hours of downtime and 1 of error, and the counter has an explicit, correct timestamp that follows the step | Restart it. Otherwise no expiring counter works for 24 hours after a power loss |
| A jump forward and its correction | The correction of a confirmed error, and its return | Believe the earlier time. The later one would date every table 200 days ahead after each corrected jump. `clock confirm` after the correction avoids it |

## Decisions beside the model

- **A suspend is no proof under a running master.** The plan accepted it. But `correctionOfWrongSuspendDurationKeepsCell` is harmless in 0.3.0, and would lose its counter. The price is the command
  after a laptop has slept with a running cluster.
- **Relaxations have no tolerance.** One of a minute was planned so that failovers pass. Failovers are now proved, and any tolerance either expires live cells or returns expired ones.
  A change that keeps or shortens the age limits needs no confirmation: it is dated by the erasure time, and the new rule hides the rest.
- **A counter that is written after a short unproved downtime is protected too**, which 0.3.0 did not do, and lost counters by. So until the command, an increment is refused if its counter has expired within the
  downtime's length, and is older than that length less a minute.
- **Regions reject operation ids that are far ahead.** The uptime omits an unproved downtime, and a surviving client's clock does not. By the code, one such record would make every write
  search its file for the length of the downtime. The released client already renews a rejected id. A restore clears the foreign operation times for the same reason.
- **A new master does not ask the servers for their uptime**, as was planned. A proved failover is exact. After an unproved one the uptime is lower, which only keeps deduplication records longer.

## Wrong guesses

- The highest explicit timestamp of a region seemed unnecessary, and was deleted. Then a put at the row size limit could erase a cell in the fourth pair above, which 0.3.0 keeps. One number per region came back.
- The check of time-range deletes first looked for expired cells in the result. A revealed cell is not expired there, and three old tests failed. It now compares the stored cells with the visible ones.
- About 250 new lines were expected. The change added about 1,390 lines of main code and removed 2,010, including the commands and the migration.

## Migration

A provisional time of 0.3.0 is made final as that release's next master would have revised it. If it lies in the future, it falls to its minimum, which keeps cells and can return expired ones.
An error that is still present at the upgrade, or that only the source table of a backup has seen corrected, is no longer followed. Hence the upgrade step to check the clocks and take a new backup.

## Untried

- A refused write is retryable, so its caller sees the message only after the operation timeout of 30 s. A refusal could fail at once when the unconfirmed time exceeds that timeout.
- The kernel's NTP status on a majority of the hosts could confirm a reboot without an operator. It would trust the time source, which this design does not.
- A flag on each assigned timestamp would decide the fourth pair.
- Region servers' hosts prove no downtime, because heartbeats carry no boot clock.
