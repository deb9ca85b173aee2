# A stream that is enabled under clocks that are ahead refuses start times

An independent model tester enabled a stream while the clocks were 3 days ahead, and corrected and confirmed them. Every `changes --start-time` of the next 3 days would have been refused.

The schema stored the wrong time as the stream's start, and nothing lowered it. The master now lowers a start that is after a confirmed cluster time to that time. Start times from before the correction stay refused.

The cost is a pass over the tables each second, which was not measured.

Test: `ClockCorrectionTest.correctionLowersStartOfStreamThatWasEnabledDuringError`.
