# A server that reaches no coordinator keeps regions whose writes it rejects

**Found by** an independent model tester, on real processes.

**How it showed.** One region server was partitioned from the coordinators only. Once its memtables were full, it rejected all writes for over 80 s. `region move` timed out, and `check` was ok.

**Cause.** A flush needs the file catalog, and a move needs a flush. The master judged only heartbeats and log stalls.

The tester suspected two more cases from the code, and simulations showed both. A server that gets heartbeats but cannot call the master kept its regions.
A master that could not reach two replicas of a dead server's log neither fenced it nor resigned.

**Fix.** Each shard probes the coordinators and the master every second, and reports an outage of 2 s in its heartbeat responses. The master then assigns it nothing, and after
6 s more recovers it as a dead server. It does neither if it shares the outage, or most other processes do, so reads and writes still continue without a quorum.
A master resigns if a fence has failed for about 10 s while most servers reach more file servers than it does.

**Cost.** Two small calls per shard and second. Such a server keeps its regions for about 9 s.

**What remains.** If most region servers are cut off from the coordinators, their regions stay.

**Tests.** In `PartialPartitionTest`, `reassignsRegionsOfServerThatReachesNoCoordinator`, `reassignsRegionsOfServerThatCannotCallMaster` and
`masterResignsIfOnlyItCannotReachReplicasOfDeadServersLog` failed without the fix.
