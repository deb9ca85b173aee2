# `node check-stop` takes a firewall's refusal for an exit

**Found by** an independent model tester, on real processes in network namespaces.

**How it showed.** A running file server was behind rejecting rules during its check. After their removal, the check of a second file server succeeded too, and no put succeeded after both stops.

**Cause.** A node that was down and refused connections counted as exited, and got no reservation.

**Fix.** It gets one. The registry of nodes now records the start of each process, and that reservation holds only for the recorded one, so a real restart delays no other check. A server of 0.4.0 records no start, so the reservation may not hold until both masters are upgraded.

**Cost.** The check of an exited node needs a quorum of the coordinators, and waits up to 30 s for a peer's reservation. Masters of different releases rewrote the registry once a second, [until a later fix](masters-of-two-releases-rewrite-node-list.md). Nothing was measured.

**Tests.** `PartitionedViewTest#reservesStopOfRunningNodeThatRefusesConnections` failed without the fix. `StopCheckerTest#refusesStopWhileHeartbeatOfStoppedPeerIsStillListed` covers the restart.
