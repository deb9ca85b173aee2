# The last replica of a chain diverges after a change of a version limit

**Found by** an independent model tester, on real processes.

**How it showed.** The first replica lagged behind a rule change, and the second compacted meanwhile. The second then permanently lacked one row, and had a version that the source had evicted.

**Cause.** The first replica's schema was ahead of its rows. Its follower took a caught-up page as proof that no write of an earlier retention version would follow.

**Fix.** A replica [adopts a rule only when its rows have reached it](lagging-replica-drops-family-early.md). Its pages also carry the lowest retention version that it still expects, which its follower's compactions obey.

**Cost.** Not measured.

**Tests.** `ReplicaPromotionTest#keepsVersionsInChainThatCompactsBehindRuleChange`, and the random `chainConvergesUnderRandomSchemaChanges`, whose three seeds did not show the bug.
