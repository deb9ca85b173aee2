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

**Tests.** In `PartialPartitionTest`, `reassignsRegionsOfServerThatReachesNoCoordinator`, `reassignsRegionsOfServerThatCannotCallMaster` and
`masterResignsIfOnlyItCannotReachReplicasOfDeadServersLog` failed without the fix.

## If most servers are cut off

At first their regions stayed, because a symptom of most servers did not count. It now counts at a third of the rate, so they are fenced after about 20 s, if the master and an eighth of the processes are connected.

On real processes, with three of four servers cut off for 30 s, a flush timed out before the fix and succeeded after it, in one run each.

A first version tripled the timeout instead. When the first server reconnected, the timeout fell back below the time that the others had accumulated, and they were fenced at once.

The cost is up to eight times the load on the connected servers. Fewer of them take the regions only if each gets at most 4,096, and requests that have used at most half of one event loop. Rejected writes are cheap, so that can underestimate the load. Otherwise the regions stay: they still serve reads, which an overload would end too.

In `UnhandledFaultTest`, `reassignsRegionsIfMostServersReachNoCoordinator` was an expected failure, `keepsRegionsIfMostServersReconnectLate` failed with the first version, `reassignsRegionsIfOneOfNineServersReachesCoordinators` was an expected failure until the rule on the reported load, and `reassignsRegionsThatWouldOverloadOnlyConnectedServer` is the expected failure for the remainder.
