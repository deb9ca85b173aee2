# `node check-stop` allows the stop of the only coordinator that the masters reach

**Found by** an independent model tester, on real processes in network namespaces.

**How it showed.** Both masters were partitioned from two coordinators, and served through the third. The check allowed its stop, after which no master was active.

**Cause.** [The check of links](stop-check-allows-stop-of-bridging-coordinator.md) covered only those among the coordinators, and took one that did not respond for one without broken links.

**Fix.** The heartbeats of every ready master, region server and file server must arrive at a remaining coordinator that responds to the check. It needs no further call.

The tester also showed [a firewall that passes only the RPC ports](stop-check-ignores-blocked-quorum-ports.md).

**Test.** `StopCheckerTest#refusesStopOfOnlyCoordinatorThatServersReach`. In one run of the tester's script, the check refused the stop, and without the partition it allowed it.
