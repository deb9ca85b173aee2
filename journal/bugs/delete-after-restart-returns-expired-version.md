# After a restart, deleting the newest version returns an expired one

An independent model tester let an old version expire under `max-versions=1&max-age=100d` during a downtime of 40 s, and then deleted the newest version by its time range.
The expired version became the column's value. The fix of [the clock jump](clock-jump-erases-cells.md) had introduced this.

The delete rewrites the column at the erasure time, at which the old version was still live. It was then the newest version, which the rule keeps at any age.

`MutationResolver` now also computes the result at cluster time, and rejects the delete retryably if the stored cells would read differently. Erasing the hidden version was
rejected: the downtime may be a clock error. The stored format cannot express a cell that is deleted only if a step stands.

The cost: such a delete is rejected until the erasure time has expired the version, for at most the downtime or 24 hours. The tester's script expected an acknowledgement within the
client's 30 s, so a copy that retries was run. Only these two times are compared: under a nested rule with two age limits, the correction of a clock error after a downtime can still reveal a version.

Tests: `ClockCorrectionTest.deleteOfNewestVersionRevealsNoVersionThatExpiredDuringDowntime` and `deleteOfNewestVersionErasesNoVersionThatJumpHides`, which failed before the fix.
`deleteDuringJumpRevealsNoVersionUnderTwoAgeLimits` is expected to fail.
