# After many retention changes, one get stops all region servers

**This bug is open.** No fix was attempted. It is what remains of [the stalled scan](retention-changes-make-a-scan-stall-servers.md).

**Trigger.** An independent model tester wrote a row of 400,000 small cells (8 MB), and extended its age limit 500 times, with one put to the row after each change.
One get then failed after 30 s, and the three region servers were declared dead 6 s apart and exited, in 2 of 2 runs. Without the puts, the get took 2 s.

**Cause.** `RetentionVersions.applyRetiredRules` copies the whole row once per retention version that has a write, in one step of the event loop.
`RowReader.chargeRetiredRules` announces a long step, but its 5 s do not suffice. The client's retry repeats the read on each next owner.

**Likely fix.** Merge all retention versions in one pass over the columns, so that a column is copied once. Alternatively, yield to the event loop between retention versions.

**Test.** `InterleavedRetentionChangesTest` is an expected failure: after 500 such changes, a read of a row of 200 KB allocates over 20 MB. It does not cover the servers' exit.
