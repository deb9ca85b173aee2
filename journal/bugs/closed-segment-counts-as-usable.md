# A closed segment counted as usable, so a log closed its last one too

**Found by** an independent model tester, on real processes, as a gap in [the retries of the last segment](file-server-pause-stops-reads-without-quorum.md).

**How it showed.** The coordinators had no quorum. One file server paused for 7 s, and another was killed 3 to 4.5 s into the pause. All three segments closed, and every request failed until the quorum returned (3 of 3 runs). No data was lost.

**Cause.** A segment counted as failed only after the future of an append or a barrier had failed. The call that timed out belonged to a barrier that had already succeeded on the other two servers. So each writer closed unnoticed, and the next one took it for an alternative.

**Fix.** `Segment.isUsable` also asks whether the writer has closed. The choice of a spare had the same mistake, so a stalled log could leave its last open segment for a closed one. It uses that method too. No message or format changes. The tester's script passes (2 of 2 runs).

**Wrong guess.** The test first included a kill at 5 s, and failed there with the fix. That is the call timeout, from which the paused replica is dropped while two others remain: [an open case](file-server-pause-stops-reads-without-quorum.md#what-remains), which has its own test.

**Tests.** `LogWithoutCoordinatorsTest#resumesIfFileServerDiesDuringPauseOfAnother`. The mutant is `closed-segment-is-unusable`.
