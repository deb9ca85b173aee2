# Unconfirmed time has no irreversible effect

[Confirmed time](confirmed-time.md) still lost cells, some of them with correct clocks. Three rules replace its guesses.

1. **The times carry their lag.** It is how far a server's own clock has jumped since the last vote, plus how far the responding hosts are ahead without a majority. A request that depends on it waits.
2. **Only running monotonic clocks or the operator narrow the interval.** A suspend and a slew prove nothing, and age confirms only 1% of an age limit.
3. **What cannot wait is repaired.** Puts are served after a power loss, and a later jump extends their lifetimes. Only the operator ends that period, because a small visible downtime does not bound the omitted one.

## Rejected

| alternative | reason |
| --- | --- |
| The lag is the upper bound of the known hosts' median | A wrong minority would stop reads while other hosts are paused. Timestamps after a restart still use that bound |
| Refuse puts while any unconfirmed time is ahead by 1% | Ingest would stop after every corrected jump, and after clocks that were ahead are corrected by a reboot |
| Date cells by the highest unconfirmed time | Timestamps never fall, so one corrected jump would move a table 200 days ahead |
| Store the extensions in each table's schema | The schema would change after the time, so reads would hide the cells in between |

A step within a measured downtime was a downtime too, and stayed in the latest time after its correction. It is now a jump, as under a running master.

## What cannot be decided

In each pair, all disks and clocks are equal.

| history | equal history | choice |
| --- | --- | --- |
| The hosts boot 15 hours behind, serve puts, and are corrected | They boot correctly, serve puts, and the virtual machines pause for 15 hours before the confirmation | Extend the lifetimes. Late expiry in the second is better than a loss in the first |
| They boot behind, serve puts, and are corrected in another reboot or a suspend | Two downtimes with correct clocks | Extend nothing, or every repeated power loss would show expired cells. The puts of the first expire early |
| A counter expires in a downtime that the clocks omit | It is live after a short downtime | Continue it, or no counter would work after a power loss |
| A counter expires in a downtime or pause, and the clocks then fall back by the same time | The clocks were ahead, and are corrected | Continue it, or no counter would work after a corrected error |
| Most hosts reboot with corrected clocks, and the clock of a running one steps | Most hosts are off, and the virtual machine of the other pauses | Extend the lifetimes, as in the first pair |
| A server's clock jumps ahead while no master runs | Its machine resumes | Refuse what depends on it |
| Under a confirmed time, all virtual machines pause, serve puts, and their wall clocks catch up | They serve the puts, pause, and catch up at once | Extend nothing, or every pause would show expired cells. The puts of the first expire early |
| All hosts are off for 16 hours every night | They reboot at once, and their clocks gain 16 hours each time | Erase nothing by that time, so expired cells stay on disk until the confirmation |
| Half of the hosts return after 16 hours with correct clocks, and take writes | They return at once with clocks that are 16 hours ahead | Keep the positions behind. They never fall, so a minority would otherwise move the table's timestamps for good |
| A rule of 0.3.0 is relaxed at a correct time, and the clocks are behind it at the upgrade | It is relaxed under clocks that are ahead, and they are corrected before the upgrade | Take the earlier time, which keeps the cells. In the first, expired ones return |

Each pair but the fourth and the sixth has an expected failure in the known issues.

The first and fifth pair are regressions against 0.4.0, which expired on time after the pause and lost the puts after the correction. A read must return the cell in one history and omit it in the other, so only a refusal is right in both.
That was rejected by reading: a confirmation states the present time, which is the same in both, so nothing would end the refusal before the later expiry, and every scan of the table would fail until then.
For the eighth pair, erasing a cell after its age limit of running time was rejected too. It would erase newer versions before older ones, which a correction would then reveal.

### Why the losses are not refused

A refusal must act on what the cluster observes, so it also hits the equal history, which is plain use.

| history with a loss | equal history | what a refusal would stop |
| --- | --- | --- |
| The clocks are ahead at the first start, and a cell with a correct timestamp is erased | They are correct, and the cell is old | All erasure in every cluster that nobody confirms, until its disks are full |
| The hosts boot behind, and are corrected in a second reboot | Two power losses | Ingest after every power loss, until an operator arrives |
| All virtual machines pause, or a region server's with [its log's quorum](../bugs/paused-region-server-backdates-puts.md#what-remains), and puts precede the correction | No pause | Every put, because nothing has been observed when it is acknowledged |
| The clocks are wrong at the upgrade from 0.3.0, soon after a relaxed age limit | They were wrong at the relaxation | The first master of the upgrade, or reads of that table. A confirmation states only the present time, so it could end neither |

[Promotions and backups](../bugs/copies-lack-lifetime-extensions.md#what-remains) and [a confirmation under a master of 0.4.0](../bugs/old-master-ignores-stated-time.md) have their own pairs.

## Test

`RandomClockHistoryTest` runs jumps, suspends, stops and reboots through a simulated cluster, and compares it with the true time. With correct clocks, each cell expires on time and each put succeeds. With errors of up to 200 days, no live cell is missing after the correction. It omits the second pair.
