# After many retention changes, one get stops all region servers

This is what remained of [the stalled scan](retention-changes-make-a-scan-stall-servers.md).

**Trigger.** An independent model tester wrote a row of 400,000 small cells (8 MB), and extended its age limit 500 times, with one put to the row after each change.
One get then failed after 30 s, and the three region servers were declared dead 6 s apart and exited, in 2 of 2 runs. Without the puts, the get took 2 s.

**Cause.** A read copied the whole row once per retention version that has a write, in one step of the event loop. The client's retry repeated it on each next owner.
Three other paths also cost the product of cells and retention versions: the erasure of deleted values in a flush or a memtable, the search for
columns that depend on a provisional time, and a read without the retired rules, such as a scan of stored keys.

**Fix.** All four use `ColumnCursor`, which visits each column once, with only the deltas that have it. `ColumnReplayer` applies those deltas to a set of the column's
timestamps, and between two of them the union of the rules that were retired meanwhile. `RetiredRuleCombiner` evaluates any such range in logarithmic time.

Yielding between retention versions was rejected by reasoning: the work would stay quadratic, and the read would time out.

**Result.** On real processes, with 5,000 changes and 1,200,000 cells, a get took 2.5 s if the cells were columns and 1.0 s if they were versions of one column.
A compaction of both rows took 3.0 s, and no server was declared dead. The machine was overloaded during that run.

**Cost.** A column under retired rules takes 21 bytes per version while it is merged, and up to 8 more as its array grows. The effect on reads of small rows has not been measured.
After a version limit is tightened on a column of 2,000,000 versions, a get takes 518 to 695 ms in place of 197 ms, until a compaction. With 64 concurrent readers on 3 CPUs,
40% then reached their timeout of 30 s, and none before the fix. An independent model tester measured that, in two runs of each.

**Tests.** In `InterleavedRetentionChangesTest`, the read of a row of 200 KB allocated 308 MB without the fix. `RetiredRulesDifferentialTest` compares reads, merges
and compactions of 2,000 random rows each with a reference that applies one rule at a time. The former algorithm passes it too.
