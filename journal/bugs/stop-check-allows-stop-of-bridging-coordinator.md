# `node check-stop` allows the stop of the coordinator that connects the other two

**Found by** an independent model tester, on real processes in network namespaces.

**How it showed.** The two followers were partitioned from each other. The check allowed the stop of their leader, which ended the quorum and with it the active master.

**Cause.** The check counted ready coordinators, and a follower is ready without a link to the other follower.

**Fix.** The coordinators already send heartbeats to each other. The check of a coordinator now reads the list of each remaining ready one, and refuses if it lacks another. It does not see a firewall that blocks only the quorum ports, or a link between two coordinators of which neither responds to the checking server.

**Cost.** One more call to each remaining coordinator. With five coordinators, one broken link refuses stops that a quorum might survive. Nothing was measured.

**Tests.** `PartitionedViewTest#refusesStopOfCoordinatorThatConnectsOtherTwo` failed without the fix.
