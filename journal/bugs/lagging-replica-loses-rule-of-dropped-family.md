# A lagging replica has no rule for a family that its source has dropped

**Found by** an independent model tester, by reading. It was then reproduced on real processes, also by a second tester, whose script promotes the replica and passes with the fix.

**How it showed.** While the replica's region server was paused, the source limited a family to one version, wrote a cell twice, wrote 300,000 other rows, and dropped the family. During its catch-up the replica returned both versions, which the source never had. A promotion would have kept the family without a rule.

**Cause.** A retired rule is the one before a change. The rule after the last change was stored only in the family, so the drop removed it, and the replica chose to expire nothing.

**Fix.** A table with a replica keeps the last rule of such a family in `dropped_families`, and replicas copy that list for their own followers. The field is optional, so it needs no feature level. The same run now returns one version.
Storing the rule in `retired_rules` was rejected without a trial: a drop could then exceed that list's size limit, which older targets enforce too.

**What remains.** The replica still keeps every cell if a master of 0.4.0 made the drop, as a run with such a source showed, or if it lags behind more than 256 such drops. By reading, a relaxed age limit of a family that is already dropped starts no new copy, since the source no longer has those cells.

**Cost.** At most 256 rules of 500 bytes in the schema, by calculation.

**Test.** `LaggingReplicaTest#appliesLastRuleOfFamilyThatSourceHasDropped` failed without the fix, for one replica and for a chain.
