# A promoted replica lacks cells that moved through a family which it never had

**Found by** a model that read the code, as a lead of the [independent checks](../measurements/checks-after-0.4.md).

**How it showed.** During a partition, the source added a family, moved a row's only cell into it and back, and dropped it. It failed during the catch-up. `promote` succeeded, and the row was gone, although it had existed since before `complete_until`. That was on real processes, where the replica had 223 of 4,002 rows at the failure.

**Cause.** The replica's master sees only the source's newest schema, which no longer names that family. The replica applied the delete from the old family, and no read showed the cell in the unknown one.

**Fix.** A segment applies no page that sets a cell in a family which the replica has skipped. It copies its range again, as after an expired cursor, so each row is either old or current. It also discards a page that was read before the drop of such a family.

**Rejected by reading the code.** Clearing the segment's complete position only refuses the promotion, and `--allow-incomplete` would still lose the cell. A new copy generation from the master copies the whole table, even if nobody wrote to the family.

**Cost.** One more copy of the ranges that had a write to that family. A replica that has ever lost a family decodes each page's mutations once more. Neither was measured.

**Remains.** A region server of 0.4.0 in the target applies such writes. An independent model tester found a second trigger, in which the source also drops the old family and adds its name again. The new copy then needs that name, so the replica drops the old family first, and `promote` is refused until the copy has ended.

**Test.** `ReplicaPromotionTest#keepsCellsThatMovedThroughFamilyWhichWasAddedAndDroppedInPartition`.
