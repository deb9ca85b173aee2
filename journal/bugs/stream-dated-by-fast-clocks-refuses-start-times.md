# A stream that was enabled under fast clocks refuses start times

**Found by** an independent model tester, on real processes.

**How it showed.** A stream was enabled while the clocks were 3 days ahead. After their correction and `clock confirm`, `changes --start-time` refused the present as earlier than the stream, and would have for 3 days.

**Cause.** The stream's start is the cluster time at which it was enabled, and nothing lowered it.

**Fix.** The master lowers every start that is later than a confirmed time to that time, each second and at `clock confirm`. An unconfirmed step back does not: if it is the error, a consumer would silently lack the writes from before the stream.

**Failed attempt.** At first only `clock confirm` did so. A second tester showed that a jump and its correction cancel, so the time counts as confirmed, and nobody runs the command.

**Cost.** A pass over the tables each second, which was not measured, and one change of the schema per such table.

**Confirmed slow clocks.** If an operator confirmed clocks that were behind, the start fell for good, and a consumer could start before the stream without an error. The schema now keeps the original start, and the master restores it once cluster time has reached it. On real processes, `changes --start-time` omitted an earlier put and exited with 0 before that fix, and fails with it.
That had been rejected, because each poll checked its start, so it would have ended running consumers. Now only a token that has not been read yet is checked.
The cluster cannot tell a correction from a downtime or pause, so it also restores a start that fast clocks have dated. New consumers are then refused the start times before it.

**Remains.** Start times between the true start and the confirmation stay refused.
Until confirmed slow clocks are corrected, a consumer can still start before the stream. Up to then the cluster has observed exactly what it does after fast clocks: a start, a step back and a confirmation. So it cannot refuse the one and serve the other.

**Tests.** `StreamHistoryTest#acceptsStartTimeAfterCorrectionOfClocksThatDatedStream`, `#rejectsStartTimeBeforeStreamAfterCorrectionOfConfirmedSlowClocks`, `#continuesConsumerAfterTimeReachesStartThatFastClocksHaveDated` and `ClockCorrectionTest#correctionLowersStartOfStreamThatWasEnabledDuringError`. `ClockCorrectionTest#confirmationOfSlowClocksLowersStartOfStreamUntilTheirCorrection` is the expected failure.
