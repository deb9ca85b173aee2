# A stream that was enabled under fast clocks refuses start times

**Found by** an independent model tester, on real processes.

**How it showed.** A stream was enabled while the clocks were 3 days ahead. After their correction and `clock confirm`, `changes --start-time` refused the present as earlier than the stream, and would have for 3 days.

**Cause.** The stream's start is the cluster time at which it was enabled, and nothing lowered it.

**Fix.** The master lowers every start that is later than a confirmed time to that time, each second and at `clock confirm`. An unconfirmed step back does not: if it is the error, a consumer would silently lack the writes from before the stream.

**Failed attempt.** At first only `clock confirm` did so. A second tester showed that a jump and its correction cancel, so the time counts as confirmed, and nobody runs the command.

**Cost.** A pass over the tables each second, which was not measured, and one change of the schema per such table.

**Remains.** Start times between the true start and the confirmation stay refused.
If an operator confirms clocks that are behind, the start falls too, and a consumer can start before the stream without an error. A later jump forward could raise it again, but the cluster observes the same if fast clocks dated the stream and its virtual machines pause after their correction.
A raised start would there end every running consumer that began in between, because each poll checks its start. That was rejected by reading. `ClockCorrectionTest#confirmationOfSlowClocksLowersStartOfStreamPermanently` is the expected failure.

**Tests.** `StreamHistoryTest#acceptsStartTimeAfterCorrectionOfClocksThatDatedStream` and `ClockCorrectionTest#correctionLowersStartOfStreamThatWasEnabledDuringError`.
