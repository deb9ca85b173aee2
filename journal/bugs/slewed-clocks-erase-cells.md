# A time service that slews the clocks erases cells early

An independent model tester suspected it from the code. A time service that changes the clock's rate changes `CLOCK_MONOTONIC` alike, so the master saw no step, and the erasure time followed a wrong source at once.
On real processes whose clocks ran at 4 times the raw rate, 0.4.0 erased 100 of 100 rows. With the fix, all returned at the correction.

The master now compares its monotonic clock with `CLOCK_MONOTONIC_RAW`. A difference beyond 500 parts per million adds up to unconfirmed steps, and is no proof of a downtime.

The cost: on a machine whose raw clock is off by more than that, the time keeps becoming unconfirmed. Cells then stay on disk longer, and the alert fires.

Tests: `ClockCorrectionTest.slewOfAllClocksErasesNoCell` and `DowntimeTest.suspendOrSlewProvesNoDowntime`.
