# `node check-stop` allows the stop of the only master that reaches the file servers

**Found by** an independent model tester, on real processes in network namespaces.

**How it showed.** The standby was partitioned from the file servers. The check allowed the stop of the active master, after which no master activated.

**Cause.** A standby's readiness ignored the file servers.

**Fix.** A standby is unready while fewer than two file servers have responded to its last probes, which it already sent every second.

**Cost.** Standbys are also unready while the file servers are down. There are no new calls.

**Tests.** `PartitionedViewTest#refusesStopOfMasterWhoseStandbyIsCutOffFromFileServers` failed without the fix.
