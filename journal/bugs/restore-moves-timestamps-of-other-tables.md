# A restore moves or overflows the timestamps of other tables

An independent model tester restored a backup from a cluster that was 400 days ahead. Another table then got timestamps 400 days ahead, which hid later puts.
With a timestamp near `Long.MAX_VALUE` in the manifest, the other table's timestamps overflowed.

One last timestamp served all tables of a shard, and flushes, logs and moves spread it. `TimestampSource` and `EntryRouter` now keep one per table.
A table that has no timestamp left rejects writes that need one. A check in the restore was rejected, because the table can still be read, and written with explicit timestamps.

The cost is a hash lookup per assigned timestamp. The restored table itself stays ahead, since its timestamps must rise. So does a table that an earlier release has already moved.

Tests: `ClockCorrectionTest.timestampsThatAreAheadMoveNoOtherTable`, which failed before the fix, and `TimestampSourceTest.rejectsOverflowOnlyInItsTable`.
