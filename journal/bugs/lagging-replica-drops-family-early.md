# A lagging replica drops a family before it has the earlier writes

**Found by** an independent model tester, on real processes.

**How it showed.** The source copied each value to a new family, and dropped the old one. Its site failed during the replica's catch-up. After `promote`, 8,328 of 40,000 rows remained.

**Cause.** The replica's master adopted the newest schema within a second, wherever its regions were in the stream. A stricter version or age limit destroyed cells in the same way.

**Fix.** The master drops a family, or changes a rule, once every segment's checkpoint has reached that change. A segment that is ahead stops at the first write of the next retention version,
and at the first write to a family whose name is still in use. See the [decision](../decisions/replication.md#schema-changes).

**A bug in the fix.** A tester read that the kept families can take a replica above 256, which a chained replica and a restore then rejected. They now check each family by itself
(`followsReplicaWhoseUndroppedFamiliesExceedLimit`).

**What remains.** A row that is ahead shows the dropped family beside later writes, until the slowest row arrives. Servers adopt a rule at slightly different moments, so in a region that has merged since,
a write of that moment can follow the stop. It is still applied correctly, and such a segment is incomplete until it reaches a head. Searching the rest of the stop's page for that write failed its test, because a page can end at any row.
A source of 0.4.0 and the second replica of a chain [were fixed later](second-replica-is-promoted-between-retention-versions.md).
The mutant of the compaction's guard survived the fix, so it now has a test of this case.

**Cost.** After a change of a rule, one unreachable region of the source stops the others. While a region server of the target runs 0.4.0, such a change, or a drop, waits for its upgrade. The added delay was not measured.

**Tests.** `ReplicaPromotionTest`: `keepsFamilyUntilEarlierWritesHaveArrived`, `keepsCellsUntilWritesBeforeStricterAgeLimitHaveArrived`, and the random `promotesStatesOfSourceFromCompletePositionOn`, which failed for all 8 seeds before.
