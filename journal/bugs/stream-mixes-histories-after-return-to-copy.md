# Tokens and replicas mix two histories after a cluster returns to a copy

**Found by** an independent model tester, on real processes.

**How it showed.** A stored token resumed, and its consumer kept a discarded row. A replica stayed `following`, and returned a discarded cell under the name of a new family with the same id.

**Cause.** Table ids, stream ids and positions all continue after the return.

**Fix.** A master that starts without a standby's copy of the metadata adds a random id to the schema of each table with a stream. So does enabling a stream. Tokens and replicas keep the latest id that they have read under,
and fail if the schema has another one in its place. The replica keeps its rows instead of copying again, because they may be the only ones with the discarded writes.

**Rejected without a build.** An id in every term would change schemas in each failover, when some servers may be unreachable. Ids in region records would grow with every recovery, and servers of 0.4.0 would drop them.

**Cost.** Clients of such tables reload the schema after a restart, and a schema grows by up to 1 KiB. An id that is older than 256 restarts cannot be checked, and is accepted: refusing it would expire a valid token
whenever masters restart in a loop. Tokens of 0.4.0 have no id, and get one with their next read.

**Tests.** `StreamHistoryTest`: `rejectsOnlyTokensOfDiscardedHistory`, `stopsReplicaWhoseSourceReturnsToCopy`, `resumesTokenAndReplicaAfterRestarts`.
