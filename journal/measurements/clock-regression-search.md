# A search for clock errors that are harmless only in 0.3.0

[The first comparison](clock-rule-comparison.md) left histories in which the new rules harm a row that 0.3.0 keeps. Its program found 14 of them in 1,000 seeds.

| histories | kind | result |
| --- | --- | --- |
| 3 | The cluster starts with clocks behind the stored time, after a proved downtime. 0.3.0 assigns no timestamp then. The proof ended that refusal, although the latest time lacked a pause of the virtual machines or an earlier downtime | Fixed |
| 9 | Clocks fall behind in a reboot or beside a pause. Both releases lose the puts. 0.3.0 also refused the increment of an expired counter, which now gets the timestamp of those puts | Pair 1 |
| 1 | A relaxation is refused, and the error then outlasts the step delay | Pair 2 |
| 1 | Both releases assign a timestamp that is 25 s behind, and the last read meets its expiry. It was the only history without any harm in 0.3.0 | No difference |

## The exhaustive search

That program writes after every event, and timestamps never fall, which hides errors. So a second one drove `PendingClockSteps` of 0.3.0 and `PreviousClockOffsets` through all 3,835,260 histories of up to four events.
The 44 events were jumps, proved stops and reboots that end with an error of 0, ±2 minutes, ±3 hours or ±200 days, suspends and pauses of up to 48 hours, and 13 hours of running time.
A history is *harmful* if its erasure time is ahead, or if it would assign a timestamp that is behind under an age limit of 50 minutes. It is *worse* if 0.3.0 is harmless after each of its events. Voting and relaxations are omitted.

| refusal of timestamps after a proved downtime | harmful | worse | refuses although the clocks are correct again |
| --- | --- | --- | --- |
| 0.3.0 | 623,483 | | 63,628 |
| Never, as before | 484,822 | 19,558 | 72,316 |
| If the clocks start behind the stored time | 418,603 | 788 | 147,110 |
| The same, and every such refusal lasts until the correction or confirmation | 375,728 | 40 | 216,380 |
| **If they start behind the stored erasure time** | 427,837 | 1,585 | 84,128 |

The shortest worse history had two events: a pause, and a restart of the processes 3 hours behind. The two stricter rules refuse puts after the plain correction of one error: start ahead, stop, correct, start.
The strictest also stops ingest for 24 hours after a power loss that leaves the clocks 2 minutes behind. So the last rule is built.
The last three rows include a second fix: another boot behind the stored time had shortened the refusal. It alone lowered 1,130 worse histories to 788.

The test of that plain correction found a third bug. If it overshot by 100 ms, it counted as a new error, and a table without an age limit got timestamps 200 days ahead. The comparison now has the usual tolerance of 1 s.
Afterwards, the 93 harmful seeds and 183 others ran again, and none harmed another row.

## What remains

In each pair, all disks and clocks are equal, and the right-hand history demands what harms the left-hand one.

| pair | harmed history | equal history | which demands |
| --- | --- | --- | --- |
| 1 | A counter expires in a proved stop. Then all hosts are off for 16 hours, and boot 16 hours behind | After that stop, they reboot at once with correct clocks | The increment is served, because a proved downtime refuses nothing |
| 2 | The clocks step ahead, and stay so for 24 hours of running time. A stop of 16 hours within them delays 0.3.0's erasure, and so does a relaxation that it accepts | The step corrects clocks that were behind since the first start | The relaxation waits, since it has no right cut-off. Erasure starts after 24 hours |
| 3 | All hosts are off for 16 hours. The processes later restart 3 hours behind, and the machines pause | They are off for 13 hours and boot 3 hours ahead. The restart corrects that, and the machines pause | Puts are served under correct clocks. 0.3.0 refuses them in both |
| 4 | All hosts are off for a minute, and boot 180 minutes behind. After a stop of 16 hours, a jump leaves 2 minutes of the error | They reboot at once, 179 minutes behind, and the jump leaves 1 minute | Puts are served, because their timestamps are exact and they destroy no hidden cell. 0.3.0 refuses them in both |

Pair 2 covers 40 of the 1,585 histories. The shortest of the others have three events, and are like pairs 3 and 4. Those with four events were only sampled.
So "no error that is harmless in 0.3.0 loses a cell" holds in this search for up to two events, and beyond them conflicts with serving writes. A refusal would be safe in pairs 3 and 4, at the price in the table.

## The client of 0.3.0 after a power loss

Its first id is ahead by the downtime. It reports any rejection of a retry as an unknown outcome, so only the admission of that id would help. Advancing the uptime by the downtime would let a wall clock expire deduplication records.
Admitting it without that makes the region's writes search its record for the length of the downtime, by the code. That cost is unmeasured.
Admitting row writes with ids up to cluster time was tried: the id was accepted, and the other tests of operation ids and erasure passed. It was reverted. That bound grows with every power loss and with clocks that are ahead, so by the code one id would keep its record, and prevent the drop of its expired file, for that long.
`ErasurePolicy` also erases the result of such an id, which is an unknown outcome again. The present outcome is safe, and has an `expected-failure` test.

## Checks without a find

- An idle client's lookup keeps the order of a row's mutations, and needs no master. By the code, a lookup without news also refreshes the client's server list, so a client that writes every few minutes makes three calls for each write.
- By the code, a late proof resets the ages of the unconfirmed steps. If it explains only part of a downtime, the 24 hours start again, which keeps cells.
- 27 commands with a URL in place of a path or name failed and created nothing. Only `bench/run-scenarios --output` lacked the check.
- `ClockHistoryTest` had lost its histories with suspends, which are back.
