# One wrong clock stops writes and reads

An independent model tester found two regressions of [the check for a paused machine](paused-region-server-backdates-puts.md) on real processes. Neither was in a release.

| trigger | effect | cause |
| --- | --- | --- |
| No master runs, and one file server's clock steps, slews, or is ahead at its first reading | All writes stopped for 10 s, again for each second of a slew. Puts and gets under an age limit stopped until a master returned | Any one clock's jump was a lag, and only a vote ended it |
| One of three hosts is 2 hours ahead, and another goes down | Puts and gets under an age limit stopped until that host returned | Half of the responding hosts sufficed to report a lag, by their wall clocks alone |

## Fix

A pause of the region server moves the clocks of all running file servers alike. So a jump is that clock's error once at least two others, and more than have jumped, show cluster time in barriers that were sent after its detection (`PeerClockJumps`).
One such clock is not enough, because a file server often shares the region server's machine.

The master again needs most responding hosts to report a lag. Half suffice only as far as their monotonic clocks have measured a pause too.
A new term has measured no earlier pause. So until it has had a majority, its vote dismisses no jump on a server that already has a confirmed time.

A mutation that needs neither a timestamp nor a position in a change stream is no longer refused for a jump. It still waits for the barrier: telling it apart on arrival would parse each mutation twice, and that saving was not measured.

On real processes, the longest gap of any request was 0.2 s in one run each of a constant error, a step and a slew of 8% without a master, and of the dead host.

## Cost

If the region server pauses with two of its log's file servers, the third no longer ends that known issue.
A tester's random checker lost one put and read one expired cell in such a pause, with a seed that had passed before this fix. The cause was not traced. Accepting the two file servers' readings only while no heartbeat arrives would narrow it, for one vote's delay after each jump. That was not tried.

A jump still counts while only one other replica contradicts it and no master can decide, because the server observes the same after a pause together with that replica. That takes a clock that jumps or is ahead at its first reading, a file server that is down or wrong too, and no vote with a majority.
A monotonic clock in the barrier's response could tell most such steps from a pause. That was not tried.

Tests: `PausedHostTest#stepsOfOneClockStopNoRequestWithoutMaster`, `#fastClockStopsNoRequestWhileHalfOfRespondingHostsHaveIt`, `#putWithTimestampAwaitsNoVoteAfterPause`, and `ClockReplicaTest`. `PausedHostTest#stepOfOneClockStopsNoPutWithoutMasterWhileFileServerIsDown` is the expected failure.

The next tester showed that remainder on real processes, also while the master ran: three hosts, one down, and another's clock stepped, slewed by 8%, or ahead at a restart of the region server. It is a regression, because the code before the barrier's clocks served with gaps of 0.1 s. The slew stopped writes for 10 s of every 12. The master could tell these from a pause by that host's boot clock, which was not tried.
