# A wrong clock beside a paused machine backdates puts

**Found by** an independent model tester of the pause fixes, on real processes.

| trigger | effect with `max-age=20s` | cause |
| --- | --- | --- |
| Of three hosts, the master's pauses for 25 s. Another is 60 s behind, or has just paused itself | The time stays `confirmed`, and a put is gone 6 s later, at the correction | The median is the paused clock. A lag needed two hosts that were ahead by both their wall and monotonic clocks |
| A region server pauses with one file server. Another's clock is corrected from 60 s ahead meanwhile, and the third responds late | 139 puts were backdated by up to 25 s | The barrier had only wall clocks, and the correction cancelled the pause |

## Fix

The barrier's response has the boot clock, with its boot id, suspends and slews. The region servers and the master share one rule (`PeerClocks`): cluster time at one reading of a peer, plus the time that the peer has measured since, is a lower bound on cluster time now.

Running time proves a pause, so one host suffices and no majority outvotes it. A suspend, a reboot and a first reading rest on a hardware or wall clock, so a majority or two other file servers refute them.
The master polls all boot clocks again when a heartbeat shows a pause, and after each step of cluster time. That replaces its two rules on monotonic clocks.

Backdated puts under the age limit, in one run each on real processes:

| pause of 25 s | before | after |
| --- | --- | --- |
| The master's host, beside a slow clock | 464 of 813 | 0 of 332 |
| The master's host, after another's pause, with the third down | 187 of 698 | 0 of 474 |
| A region server's host without a master, while a fast clock is corrected | 186 of 547 | 0 of 324 |
| Two of three hosts | 319 of 573 | 0 of 341 |
| Two of three hosts, and the third responds 5 s late | not run | 178 of 518, all [in those 5 s](paused-region-server-backdates-puts.md#what-remains) |

The puts wait until the clocks are corrected. A table without an age limit takes puts again after 2 s, or 10 s without a master, and their timestamps are behind by the lag.

## Failed attempts

- A region server's clock is polled every 20 s, and the first version measured no pause from a poll that preceded a step of cluster time. Hence the poll after each step.
- Polling only the servers whose heartbeats showed the pause made them half of the recent readings, and the step counted as a suspend.
- A proved lag first ended only by a step. By reading, it outlasted a slew that corrected the paused clock.

## Cost

A barrier's response grows by up to about 35 bytes, and the file server reads two more clocks for it. The speed was not measured.
If all clocks of one host jump ahead together, including its raw monotonic clock, that looks like a pause of all others. Tables with an age limit then refuse requests until its wall clock is corrected, its processes are declared lost, or the operator [states the time](proved-lag-outlasts-clock-correction.md).
A lag that the master reports ends the wait of other writes only after 2 s, because a majority may still follow its first witness.
A region server of 0.4.0 no longer shows the master a pause, because its clocks report no slew.

## The proof across terms

At first, the proof was only in the memory of the master's term and of the region servers, and a new term's majority dismissed it. So a restart or failover lost it.

The metadata already has a boot clock reading per process, paired with the stored time. These readings now omit the leads that cluster time omits, so no format changes.
A synchronized term compares each process's first reading with the stored one. Running time beyond both the change of cluster time and the median host's running time is a proved lead. That also covers a pause while no master ran.

On real processes, two of three hosts paused for 10 s and the master restarted. Before, 54 of 54 puts under the age limit were backdated, and afterwards none was accepted. Nor was any across a restart of both masters in turn, until the correction (one run each).

A restart of the master no longer ends a false pause. A stored reading of a process that was down during a pause of the master's machine can also be up to a minute old, and then shows a pause that cluster time has followed. The usual votes or a stated time dismiss that. The change also caused [three false pauses](new-term-restores-false-pause.md).

## What remains

A new term needs a reading of a host that measured the pause. The proof is lost if those hosts have rebooted, or are not among the 32 stored readings. While they do not respond, only the region servers that have read them keep it, and the term stores no reading of them for the next one.
Storing the lead itself needs a new field in the metadata. That was not tried.

**Tests.** In `PausedHostTest`: `slowClockHidesNoPauseOfMaster`, `correctionOfFastClocksHidesNoPause`, `oneRunningFileServerProvesPauseOfAllOtherHosts`, `regionServerProvesPauseOfAllOtherHosts`, `jumpOfAllClocksOfOneHostStopsNoRequestAfterCorrectionOfItsWallClock`, `restartsOfMasterKeepProofOfPause`, `failoverKeepsProofOfPause`, `newMasterMeasuresPauseThatNoMasterHasSeen`, `restartOfMasterRestoresNoDismissedPause`, `correctionOfFastClocksDuringDowntimeProvesNoPause`, and the expected failure `putExpiresEarlyIfWitnessOfPauseRebootsBeforeMasterRestarts`. Also `ClockReplicaTest`. Mutants: `clock-stored-pause`, `clock-restored-correction`.
