# Admitted schemas filled the master's heap, and the cluster did not start again

An independent model tester created about 250 tables with deeply nested retention rules, and separately 1,500 snapshots of one table with long rules. After a restart, no master became available.

**Cause.** A parsed schema took up to 31 times its encoding. Tables were charged 8 times, snapshots once, and alterations nothing. Snapshots shared their table's objects until a master parsed each of them.

**Fix.**

- `MetadataSize` counts families and the nodes of rules, for tables and snapshots. It also counts loaded ranges and replica segments, which it had omitted.
- All families together may take 128 MiB, because every region server holds them too. Creations, alterations and a replica's adoption of a schema check that.
- `RuleInterner` shares equal rules while a master loads rows, and while a server parses a large heartbeat. A cluster that 0.4.0 has overfilled with copies therefore starts.

**Wrong guess.** The first version changed only the master. After an upgrade with 211 such tables, a region server exited with `OutOfMemoryError`, which failed `cluster start`.

**Rejected.** Keeping rules encoded would change every reader of a schema. Sharing the operands of rules takes more heap than it saves when all differ.

**Cost.** Fewer large schemas are admitted. Each composite rule is hashed at a load, which was not measured.

**Remains.** If 0.4.0 has filled the heap with rules that all differ, one start still needs a larger heap. No fix was written. Sharing operands saves nothing if each innermost rule differs, so the master and the region servers would have to keep rules encoded, in every reader of a schema.
`MasterMemoryTest.startsWithinHeapAlthoughDistinctRulesExceedIt` is its expected failure. It shows the master's estimate above `master.max-heap-size`, and no real exhaustion.

**Tests.** `MasterMemoryTest.rejectsSchemasAndTheirSnapshotsByParsedSize` and `RuleInternerTest`.
