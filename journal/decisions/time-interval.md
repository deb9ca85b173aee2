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

`LifetimeExtensionTest` has expected failures for the first three and the fifth.

## Test

`RandomClockHistoryTest` runs jumps, suspends, stops and reboots through a simulated cluster, and compares it with the true time. With correct clocks, each cell expires on time and each put succeeds. With errors of up to 200 days, no live cell is missing after the correction. It omits the second pair.
