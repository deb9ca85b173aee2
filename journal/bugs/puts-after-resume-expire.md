# With correct clocks, puts just after a suspend expire at once

An independent model tester suspended a running cluster for 8 hours, under an age limit of 1 hour. In a rerun, 175 of 2,026 acknowledged puts that began after the resume were absent, all from the first 316 ms. While half of the hosts were down, every put was.

A server's time is its monotonic clock plus an offset, which omits a suspend until the master's next vote. Without a majority the vote never moved the time, and nothing said so.

`WallClockJumpDetector` now counts a forward jump of the local wall clock as a lag, until a heartbeat reports a vote on later readings. Without a majority, the master reports how far the responding hosts are ahead. The existing 1% rule then refuses the timestamp.
The master has the same detector, because a relaxation in that window kept expired cells for good. [The design](../decisions/time-interval.md) has the rejected alternatives.

The cost: each assignment reads the wall clock, which was not measured. A server whose own clock jumps ahead refuses these writes until the next vote, and so for as long as no master runs.

Tests: `LaggingTimeTest.acknowledgedPutIsReadable` and `relaxationKeepsNoExpiredCell`. On real processes, none of 602 puts after the resume was absent.
