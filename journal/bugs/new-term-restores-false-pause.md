# A new term restores a pause that never happened

An independent model tester found three regressions of [the proof across terms](wrong-clock-beside-pause-backdates-puts.md#the-proof-across-terms) on real processes. They were in no release.
In each, `check` said that a host had measured a pause, and tables with a short age limit refused requests. Nothing was lost.

| trigger | cause | fix |
| --- | --- | --- |
| The master fails while a time service slews its clock back at 1/12 | A region server's reading is up to 20 s old, and was extrapolated by the slewed monotonic clock. It was stored up to 1.8 s too low | The extrapolation omits the master's slew since the reading |
| A stated time dismisses a restored pause, and a process that was down then starts | Its stored reading still showed that pause | A late process restores only what exceeds the lag that stated times have dismissed in the term |
| Fast clocks are corrected during a downtime, in which the median host is suspended | The median running time omits suspends, so it no longer bounded the correction | [Undone](#a-suspend-beside-a-correction) |

If the master's host reports no slew, the stored maximum grows by an eighth of the reading's age instead. The new term's own reading of a process can also be 20 s old, if the majority came late, and gets the same corrections. That part has no test.

Two suggested fixes were rejected by reading, because each loses the proof of a real pause. The lowest lead among a host's processes is 0 if one of them started after the pause. To restore nothing after a stated time would ignore a later pause that only the late process's host has measured.

**Cost.** A late process whose stored reading lacks the dismissed lag understates a later pause by that lag. Until it starts, it proves no pause anyway.

## A suspend beside a correction

The first fix included the suspends in the median. A second tester then hid a real pause with it: one host paused during a downtime, and another was suspended while its wall clock was behind. Puts were acknowledged 6 s behind, and expired early (2 of 2 runs).
The boot clocks and cluster time change alike in both histories. That fix was undone, because a refusal is better than a loss.

## What remains

Pauses of the master's machine of under 1 s each are not measured. If they add up to over 1 s between two polls of a region server, and the master fails before it stores the next reading, the stored one is too low by their sum.
The new term then restores a false pause, until all hosts show cluster time or a stated time dismisses it. A simulation shows this. The tester's one run with five pauses of 0.6 s on real processes did not.

No fix was tried. Another poll after each step of cluster time would only shorten the interval, because the step is stored first. To discard the readings at each step would lose the measurement of the downtime. Storing the lead itself needs a new field in the metadata.

**Tests.** In `PausedHostTest`: `restartDuringSlewOfMasterProvesNoPause`, `lateProcessRestoresOnlyUndismissedPause`, `suspendOfSlowHostsHidesNoPauseInDowntime`, and the expected failures `restartAfterShortPausesOfMasterProvesFalsePause` and `correctionOfFastClocksBesideSuspendProvesFalsePause`. Mutants: `clock-stored-slew`, `clock-pause-after-dismissal`, `clock-restored-pause-beside-suspend`.
