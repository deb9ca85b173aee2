# A schema change on a master that is cut off fences all region servers

**Found by** a model, as a remainder of [the comparison between masters](partitioned-masters-depose-each-other-and-fence-all-servers.md).

**How it showed.** The only master reached no region server, and they kept serving. After a change of a schema or of rights, also one by a replica or a restore, it fenced them all, and no region had an owner until the link returned.

**Cause.** Such a change must reach or fence every server, and must also end when all servers are down. The master could not tell that from its own partition.

**Fix.** It already read the heartbeats at the coordinators in that state. A waiting change now forces only the fences of servers that have none there. For the others it waits, and fails with its usual timeout if the link stays broken.

On real processes, `table alter` had 6 shards fenced before the fix, and none after it, in one run each.

**Rejected.** File servers as witnesses, which needs a new call that those of 0.4.0 lack.

**Cost.** During such a partition, a revocation is not confirmed, where it was enforced by stopping all service. A change also waits for a hung server that still sends those heartbeats, if no other server responds.

**Tests.** `CutOffMasterTest`. It replaces the expected failure in `LastingPartitionTest`, whose cluster has no heartbeats to coordinators.
