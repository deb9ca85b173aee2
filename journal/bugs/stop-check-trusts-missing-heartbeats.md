# `node check-stop` allows a stop that ends all service

**Found by** independent model testers, on real processes.

**How it showed.** The command succeeded for one of the last two coordinators or file servers, and puts failed after the stop. That had three triggers: a master on a partitioned host handled the request, or the process paused for 6 s while the command waited, or the third file server's disk was full.

**Cause.** A process without heartbeats was `down`, and the check skipped everything for such a target. One coordinator's table counted as the whole truth, although a partitioned coordinator lacks the heartbeats of all other hosts. A full file server is ready, so it counted as a replacement.

**Fix.**

- A missing heartbeat means `down` only if a majority of the coordinators responds, and `unknown` otherwise. `node list`, the registry of nodes and the wait of `settings set` use the same rule.
- A target that is down skips the check only if its address refuses connections. Otherwise its stop is checked and reserved, and the reservation's time starts when it is next seen running.
- A file server with space may stop only if two other failure domains have space.
- A standby that is cut off from most region servers is unready, so the active master may not stop for it. Reading the code found that case.

A coordinator that reports a quorum was rejected as evidence in place of a majority: just after a partition, its report can outlast the heartbeats.

**Cost.** Without a majority, `node list` says `unknown` where it said `down`, and two tests changed with that. A standby makes ten more calls a second. Nothing was measured.

**Remains.** A server of 0.4.0 that handles the request still gives the old answer. Three further triggers were fixed later: [a standby without file servers](stop-check-trusts-standby-without-file-servers.md), [partitioned coordinators](stop-check-allows-stop-of-bridging-coordinator.md) and [a firewall's refusal](stop-check-takes-firewall-refusal-for-exit.md).

**Tests.** `PartitionedViewTest`, and `StopCheckerTest#refusesStopOfOneOfLastTwoFileServersWithSpace`.
