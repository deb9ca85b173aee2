# Clients of 0.1.0 and 0.2.0 are rejected

**Problem.** They send no cluster id. After an address passed to another cluster, their lookups found a table of the same name there, which they could read, write or drop.
A client of 0.1.0 also knows no shard index. For it, `ShardRouter` and `BatchPartition` (441 lines) looked up the owner of every row of every request a second time, forwarded rows between shards and merged partial failures.

**Where to reject.** The client of 0.3.0 also makes its first calls without an id, and learns it from their responses.

| option | result |
| --- | --- |
| Reject every call without an id | No client could connect |
| Raise the version in the preamble | Rejects 0.3.0 too, and old clients show no upgrade step |
| Reject only the reads and writes of rows | An old client could still drop another cluster's table |
| Reject every call on tables, snapshots and backups | Chosen. A client sends those only to an address from a lookup, and a server that knows such an address has read the cluster id |

Lookups, the cluster's status and the node commands need no id, because they must work before a cluster has a quorum.
The code is `INVALID_ARGUMENT`, which old clients report at once and with its message. They would retry `UNAVAILABLE` until their timeout.

**Forwarding also served current clients.** After a restart, a cached location can have the right address and a stale shard index. `RequestRouter` compared only the address, so without
forwarding it answered `OFFLINE`, as for a region that is about to open. It now compares the shard index too, and returns the sibling's location. `ShardsTest` restarts servers with fewer and with more shards.

**Tests.** `scripts/test-released-client` builds the real jar of 0.3.0 from the git history. A transport that imitates an old client tests only what its author remembers of it.
The command lines of 0.1.0 and 0.2.0 were built and run once: `get`, `put`, `increment` and `table list` each printed the upgrade step.

**Kept.** A current client still sends no request with an id to a *server* of 0.2.0 or earlier, which would ignore the id. That protects current programs, and costs one round trip per connection.
