# One wrong clock stops writes and reads

An independent model tester found two regressions of [the check for a paused machine](paused-region-server-backdates-puts.md) on real processes. Neither was in a release.

| trigger | effect | cause |
| --- | --- | --- |
| No master runs, and one file server's clock steps, slews, or is ahead at its first reading | All writes stopped for 10 s, again for each second of a slew. Puts and gets under an age limit stopped until a master returned | Any one clock's jump was a lag, and only a vote ended it |
| One of three hosts is 2 hours ahead, and another goes down | Puts and gets under an age limit stopped until that host returned | Half of the responding hosts sufficed to report a lag, by their wall clocks alone |

## First fix

A pause of the region server moves the clocks of all running file servers alike. So a jump is that clock's error once at least two others, and more than have jumped, show cluster time in barriers that were sent after its detection (`PeerClockJumps`).
One such clock is not enough, because a file server often shares the region server's machine.

The master again needs most responding hosts to report a lag. Half suffice only as far as their monotonic clocks have measured a pause too.
A new term has measured no earlier pause. So until it has had a majority, its vote dismisses no jump on a server that already has a confirmed time.

A mutation that needs neither a timestamp nor a position in a change stream is no longer refused for a jump. It still waits for the barrier: telling it apart on arrival would parse each mutation twice, and that saving was not measured.

On real processes, the longest gap of any request was 0.2 s in one run each of a constant error, a step and a slew of 8% without a master, and of the dead host.

That fix let two paused file servers outvote a running one. It also left one wrong clock beside a dead file server, which the next tester showed on real processes: three hosts, one down, and another's clock stepped, slewed by 8%, or ahead at a restart of the region server.

## Second fix

The barrier's response now has the [boot clock](wrong-clock-beside-pause-backdates-puts.md#fix), which a step leaves unchanged, and its slew. A master without a majority applies the same rule, so it can explain a clock that is ahead at a region server's first reading.

The longest gap between puts under an age limit, in one run each on real processes, with one of three hosts down:

| another host's clock | before | after |
| --- | --- | --- |
| Steps by 2 hours | all 15 s of the run | 0.7 s |
| Slews by 8% | 32.5 s, until the end of the run | 0.6 s |
| Is 2 hours ahead at a restart of the region server | all 15 s of the run | 0.1 s |

A step of one wall clock still counts for up to 0.5 s. If all machines pause and only the file servers' clocks are set at the resume, the barrier's quorum may show just one of those steps.

## What remains

With one of three hosts down, another may reboot or resume from a suspend with a clock that is ahead. The third observes the same after its own pause during that time, so it refuses what the lag could change.
It also refuses while its own clock is slewed back, because cluster time is then really behind. The code before the barrier's clocks served in both cases, and backdated the puts if the time was behind.

Tests in `PausedHostTest`: `stepsOfOneClockStopNoRequestWithoutMaster`, `fastClockStopsNoRequestWhileHalfOfRespondingHostsHaveIt`, `putWithTimestampAwaitsNoVoteAfterPause`, `stepOfOneClockStopsNoPutWithoutMasterWhileFileServerIsDown`, `slewOfOneClockStopsNoRequestWithoutMajority`, `fastClockStopsNoRestartedRegionServerWithoutMajority`, and the expected failure `rebootWithFastClockStopsPutsWithoutMajority`. Also `ClockReplicaTest`.
