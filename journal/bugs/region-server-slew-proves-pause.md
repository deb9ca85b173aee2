# A slew of a region server's host proves a pause

An independent model tester found this regression of [the proof of a pause](wrong-clock-beside-pause-backdates-puts.md) on real processes. It was in no release.

A time service slewed a region server's host forward by 8.33%. The master's host was suspended meanwhile, or slewed back. Tables with an age limit then refused puts and scans until the slew ended.

## Cause

Only masters and file servers read the kernel's boot clock. A region server reported its slewed monotonic clock with a slew of 0, which the master took for running time. The simulation gave every role the kernel's clock, so no test showed it.

## Fix

Every role and shard reads the kernel's boot clock. A reading also states whether its slew is known, and one that does not, as on a host without a boot id, proves no pause. Its lead counts only until a vote or two other file servers refute it.

Reading found the same mistake in the master's measurement of its own pauses. Region servers are polled every 20 s, in which a slew adds over 1 s. So a slew of most hosts counted as a pause of the master, and the step needed no confirmation. That measurement now omits the slews of both hosts. It was shown only in the simulation.

The longest gap between puts under an age limit, on real processes:

| the master's host | before (the tester's two runs) | after (one run) |
| --- | --- | --- |
| Is suspended for 15 s | 29.8 s, until the end of the run | 0.2 s |
| Is slewed back | 19.2 s and 19.9 s, until the end of the run | 0.3 s |

## Cost

Two responses grow by 2 bytes.
Two measurements still include slews. Without the boot clocks of 0.4.0, each downtime in an upgrade would be unconfirmed. And the monotonic clocks in the heartbeats of half of the hosts still explain a step that the vote has followed, which can precede the next poll.

**Tests.** `PausedHostTest#unreportedSlewDuringSuspendOfMasterStopsNoRequest`, `PausedHostTest#slewOfMostHostsIsUnconfirmed`, `ClockReplicaTest#clockWithUnknownSlewProvesNoPause`, `NettyShardTest#allShardsReadOneBootClockWhoseSlewIsUnknownByDefault`. Mutants: `clock-unknown-slew`, `clock-slew-between-polls`.
