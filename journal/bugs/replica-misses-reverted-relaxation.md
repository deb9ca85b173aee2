# A replica misses a relaxation that was reverted

**Found by** an independent model tester, on real processes.

**How it showed.** During an outage the source relaxed a rule, deleted the newer of two versions, and restored the rule. The replica had compacted the older version away, and stayed `following` without the row.

**Cause.** The replica compared only its own rules with the source's newest.

**Fix.** It tests every step between them, in the retired rules, and copies again if one relaxes an age limit.

**Cost.** One more copy in that case.

**Tests.** `ReplicaPromotionTest#copiesAgainAfterRelaxationThatWasReverted`.
