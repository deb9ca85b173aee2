# After a clock steps back, a millisecond table merges versions

An independent model tester corrected a clock that was 10 minutes fast. Ten puts, 300 ms apart, then left one version.

`TimestampSource` added 1 microsecond to its last timestamp while that was ahead, and rounded down, so 1,000 writes shared a timestamp.
It now moves to the next millisecond whenever the clock's millisecond has changed. Adding a millisecond per write would diverge above 1,000 writes a second.

The cost: the lead of a table that is written in every millisecond does not shrink. Two writes within one millisecond still share a version, as they do with correct clocks.

Tests: `ClockCorrectionTest.millisecondTableKeepsEachVersionAfterStepBack`, which failed before the fix, and `TimestampSourceTest`.
