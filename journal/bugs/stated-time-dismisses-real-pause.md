# A true stated time dismisses a real pause

An independent model tester found two regressions of [the dismissal by a stated time](proved-lag-outlasts-clock-correction.md) on real processes, and reading and tracing found three more. They were in no release.
In each, two of three hosts paused, `clock confirm --yes --time` with the true time succeeded, and puts were backdated by the pause. An acknowledged put expired early.

| the pause | cause |
| --- | --- |
| Delays the status response | The client built its request first, so the stated time stood still, like cluster time |
| Lasts under 5 s | The master dismissed every lead if the stated time was within 5 s of cluster time |
| Begins while the master handles the request | The client resends the request at the resume, and the master dated it by its arrival. In a traced run, the resend arrived 11 ms after the detection of the pause. In nine other runs, it arrived before |
| Is shorter than the command's start | The stated time is behind by that start, and by up to 1 s if it has whole seconds |
| Includes the client's machine, during the command's start | No clock of the client counts it |

## Fix

A stated time dismisses a lead only if two conditions hold, and no delay can make either true.

- **Cluster time is at most 1 s behind.** The status has the master's term and monotonic clock. After receiving it, the client takes the later of the advanced stated time and its own wall clock, and sends the difference. That bounds the correct offset from above, for that term.
- **The lead was detected over 1 s before the stated time**, as it was stated. `confirmClock(Instant, Duration)` keeps the time of the prompt apart from it.

Backdated puts under an age limit, on real processes:

| pause | before | after |
| --- | --- | --- |
| 10 s, during the request | 100 of 100, in one of 10 runs with pauses of 7 or 10 s | none accepted, in 7 runs |
| 2 s, before the command | 85 of 85 | none accepted |
| 10 s, with the client | 83 of 83 | none accepted |

## Failed attempts

- The first fix added the client's elapsed time and dismissed nothing if the result was over 1 s ahead. It removed only the first two rows.
- Dismissing only the leads that precede the status response was rejected by reading. It misses the last two rows.

## Cost

`--time` ends no false pause if the operator's machine is over 1 s ahead of correct hosts, if the status response takes 1 s, or if the master changes during the command. Repeating the command on one of the hosts then works.
The same holds within about 2 s of the pause's detection.

## What remains

A time that is read after the pause, from a clock that has paused too, is a wrong statement. It dismisses the pause if the command also runs on such a machine, as the guide warns.
So does a true time that is as old as the pause is long, at most 5 s, if the command runs on a machine that has paused. No clock in reach then shows the pause.

**Tests.** In `PausedHostTest`: `statedTimeThatWaitsForPausedMasterDismissesNoPause` and those that start with `statedTimeDismissesNo`, and the expected failure `staleStatedTimeFromPausedMachineDismissesShortPause`. Mutants: `clock-dismissed-later-pause`, `clock-stale-stated-time`.
