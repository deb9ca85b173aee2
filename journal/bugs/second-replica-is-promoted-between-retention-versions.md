# The second replica of a chain is promoted between interleaved retention versions

**Found by** a model that read the code, as a lead of the [independent checks](../measurements/checks-after-0.4.md).

**How it showed.** Only in the simulation. One server of the first table adopted a version limit late, and its region then merged. The second replica adopted the limit before it had a delete that preceded the limit, and `promote` accepted it. Real processes were not tried, because the trigger needs a server that misses a schema for some milliseconds.

**Cause.** A segment cleared its complete position at a change of a rule only if the source's region reported a merge. A replica keeps the order of its source's changes, but its own regions have not merged. A server of 0.4.0 reports nothing, which read as no merge.

**Fix.** The response says whether the changes may interleave, and a region that has ever been part of a replica always says so. The field is optional, and its absence means the same.
An independent model tester read that a write to a family which was dropped and added again can pass earlier writes in the same way. Such a write now clears the complete position too. Only `SchemaBarrierTest` covers that.

**Cost.** After a change of a rule, `promote` is refused for the second replica of a chain, and for a replica of 0.4.0 or of a promoted table, until it has caught up once.

**Tests.** `ReplicationTest#refusesPromotionOfSecondReplicaBetweenInterleavedRetentionVersions`, and `SchemaBarrierTest` for the absent field.
