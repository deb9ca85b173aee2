# A range compaction keeps a deleted value

An independent model tester put a value, changed a retention rule, deleted the column, wrote to a neighbouring region, changed the rule again, and
compacted the row's range. The value's bytes were in the new store file.

**Cause.** A compaction keeps retention versions apart while a newer source has a retired one, and the shared memtable had the neighbour's row.
The value and its delete had different retention versions, so they were never merged.

**Fix.** A memtable counts only if it has a row in the region. That alone would leave the same bug for a write to the region itself between the flush and the
compaction. So every merge that keeps versions apart now erases what a later version deletes (`DeletedValueEraser`).

**What remains.** A retired version limit still counts a cell that a time range has deleted. Its qualifier and timestamp therefore stay, with an empty value,
until a compaction joins the versions. Such a merge copies the older deltas of a row with deletes once more.

**Test.** `DeletedValueTest`.
