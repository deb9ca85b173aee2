# A promotion during a repeated copy omits rows from before `complete_until`

**Found by** an independent model tester, on real processes.

**How it showed.** The source relaxed an age limit while the replica erased cells by the old one, and failed during the second copy. `promote` printed a current `complete_until`, and the table had 5,396 of 20,000 rows.

**Cause.** A restarted copy kept its segment's complete position, and a page that had waited for the new schema even advanced it.

**Fix.** A segment of an earlier copy generation, or one that copies in a later generation than the first, has no complete position. Neither has one whose copy meets a changed schema.
`promote` then needs `--allow-incomplete`, and checks that again after the last checkpoint.

**Cost.** `promote` is refused for the whole copy after a relaxation, even if the replica has erased nothing. The replica does not know that.

**Tests.** `ReplicaPromotionTest#refusesPromotionDuringCopyAfterRelaxedAgeLimit`.
