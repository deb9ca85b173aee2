# No correction of the clocks ends a proved pause

An independent model tester found this regression of [the proof of a pause](wrong-clock-beside-pause-backdates-puts.md) on real processes. It was in no release.

Three hosts were 3 s ahead, and one was down. The master's host paused for 6 s, and both running clocks were then set to the true time. Tables with an age limit refused puts until the end of the run, and `clock confirm` was refused too.

## Cause

The proved bound is the former cluster time plus the pause, so the 3 s of the correction remained as a lag. Only all hosts, or a majority beside the witness, could refute it, and `clock confirm` required that no lag was left.

## Fix

A confirmation with a stated time dismisses every lead [that it refutes](stated-time-dismisses-real-pause.md), once a majority's time is within 5 s of it. For 2 s, the heartbeats make the region servers dismiss theirs too, including those of file servers that are down.
The refusal and `check` now name the pause and that command. `--yes` alone dismisses nothing, because a majority that has paused reports a time that is behind.

On real processes, puts resumed at `clock confirm --yes --time`, with a longest gap of 0.1 s in the next 10 s (one run).

## What remains

The correction alone does not end the refusals. The cluster observes the same if the clocks were right before the pause and are behind now, when serving would backdate puts.
A region server that misses those heartbeats needs a second confirmation.

**Tests.** In `PausedHostTest`: `onlyCorrectStatedTimeDismissesProvedPause`, `statedTimeDismissesNoLaterPause`, and the expected failure `provedPauseOutlastsCorrectionOfFastClocksWhileHostIsDown`. Mutant: `clock-dismissed-pause`.
