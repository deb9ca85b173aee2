# Cluster time: a majority of the known hosts

## Problem

In 0.1.0, cluster time was the median clock of the active master's host and the hosts of the *live* region servers.
A dead server lost its vote. With the master's machine 200 days ahead and the other machines' region servers paused,
one clock was the median. Compaction then dropped every file of a table with a 100-day age limit, and `check` reported nothing.
No random test had an age limit, so none could find it.

## Decision

The voters are durable, and an unresponsive host counts as a clock that could have any value. `ClockBounds` computes the
interval in which the median of *all* known hosts must lie. Cluster time advances by the monotonic clock, and is clamped to
that interval. Without a majority the interval is unbounded, so the missing majority needs no special case.

| question | choice | rejected |
| --- | --- | --- |
| Which hosts vote? | Those of file servers, region servers and masters that have been active | Region servers and masters only: of five machines, one may run them all. File servers are in at least three failure domains, and two of them run whenever the cluster serves |
| When does a host leave? | When an operator declares its last process lost | After a timeout: a longer outage restores the bug. At SIGTERM: a stop of the whole cluster would empty the set |
| What if a new master has no majority? | After 3 s it continues from the stored time, which is written every 5 s | Its own clock: the same bug. Waiting: of three hosts, one that is down and one wrong clock would stop the cluster. Serving at once: after every restart, the first timestamps would be behind by the downtime |
| What about data of 0.1.0? | The first voters include every file server in the catalog, also those that are down. With no stored time, the master waits for a majority | Only the registered region servers: 0.1.0 deleted the rows of dead ones |
| How is a reading dated? | As an interval, from the request to the response | The middle of the round trip: a master that pauses before it sends shifts every reading forward by half of the pause |
| How long does a reading count? | 1.5 s | Until the next one: hosts that were wrong at different times would add up to a majority |

## Users of the time

Reads, flushes, compactions, drops of whole files, row limits, assigned timestamps and the discarding of operation ids all call
`ClusterView.getClusterTimeMicros`. A server's own wall clock serves only certificate checks and displayed times. Reading the paths between the vote and these users found three more faults:

- The master's `Locate` returned its own clock before any vote. Clients date operation ids with it. It now fails retryably until the time is available.
- Before its first heartbeat, a region server sent clients its raw monotonic clock. It now sends 0, which they ignore.
- A delayed heartbeat set a region server's time back by the delay, which revealed expired cells. See `ClockReplica`.

A change to a retention rule stores its time permanently. A time that is behind would reveal expired cells, so the change requires a confirmed time.

## What cannot be decided

After a restart, hosts that report a much later time than the stored one may be wrong, or the cluster may have been down that long.
Without a majority, the master assumes the earlier time. Timestamps that are assigned meanwhile are behind by the downtime, and
their cells expire that much earlier.

| option | verdict |
| --- | --- |
| Assign them | The first choice, for availability. If the downtime exceeds the age limit, an acknowledged write expires as soon as the majority returns |
| Assign the latest responding clock's time | Timestamps never decrease, so one wrong clock would shift them for 200 days |
| Assign none until the time is confirmed | Safe, but a skew of 2 s beside a dead host would stop the writes to every table |
| Assign none that may be behind by over 1% of an age limit of the table | Chosen |

The cost: after a restart, a clock that is far ahead beside a dead host stops those writes until either is repaired, as does the absence of most hosts.

## Tests

| test | before | after |
| --- | --- | --- |
| `WrongClockTest` | Rows lost in both cases with clocks ahead | Passes |
| `ClusterSimulationTest`, random faults, 52 seeds | 8 fail | 0 |
| The same with wrong clocks from the start, 13 seeds | 10 fail | 0 |
| `fault-test --faults minority-clock-jump --duration 40s` | Live cells expire | No violation in 6 faults |

At first that fault passed on the old code. It paused two servers together, which extends the failure timeout beyond most rounds. It now pauses one at a time.

The fault test's processes share one address but have separate clock offsets, so it gives each its own `server.host-id`.
Containers need that setting for the opposite reason.

The added messages changed the simulation's timing, and `ScriptedRaceTest.moveWaitsForTheRollbackOfASplit` failed. It assumed that
the move's retry precedes the split's retry, which was false for 9 of 40 seeds before the change too. It now enforces that order.

## Independent check

A model that had not written the fix ran it on five 4-core virtual machines without TLS, and stepped the machines' own clocks by +200 days. A sixth wrote 1,000 new rows/s
to ten regions with `max-age=100d`, and recorded each acknowledgement. After each fault, a scan was compared with that record. The four faults ran once each, in sequence.

| fault | commit | acknowledged so far | missing or wrong |
| --- | --- | --- | --- |
| The active master's clock is wrong, and the other region servers pause for 30 s | 0.1.0 | 72,668 | 13,476 |
| The same | `bc606a1` | 68,084 | 0 |
| Two wrong clocks, two paused machines, and a failover to a wrong one | `bc606a1` | 109,532 | 0 |
| Both masters' machines are wrong, and partitioned from the other three | `bc606a1` | 143,473 | 0 |
| A power loss of all, after which those two start first | `bc606a1` | 188,192 | 0 |
| The first fault again, on a new cluster | `688f9be` | 51,542 | 0 |

The check also reproduced the early expiry above: three machines, `max-age=60s`, 70 s of downtime, and then one machine absent and one clock 200 days behind.
An acknowledged row was gone 23 s later, after the third machine's return. The checker wrote the 1% rule, with which that write is rejected.
One case of `WrongClockTest` had required a server-assigned timestamp in such a state. It now requires the rejection, and writes its row with an explicit timestamp.

The fault model had allowed any clock error, although a wrong majority expires cells. Narrowing the model and the fault test's `clock-jump` to a minority was the wrong
correction: operation ids and timestamps also use cluster time, and no real process saw it step any more. Removing that limit was not enough, because a round has three faults
and there are now eight voters. So one `clock-jump` now steps any number of clocks, the history records the periods without a correct majority, and `ExpiryRules` allows only
the expiry that their offsets explain. Dropping the age limit from the checked table would have been simpler, but would have lost the check that a minority expires no old cell.
The simulation had not been narrowed: any number of its clocks step, by up to 2 hours.

In 150 s of `fault-test --faults clock-jump --seed 1`, wrong majorities made 26 expiry checks see an early expiry and 2 a late one. The 58,387 acknowledged operations had no violation.
