# `node check-stop` ignored a firewall on the coordinators' ZooKeeper ports

**Found by** an independent model tester, on real processes in network namespaces.

**How it showed.** A firewall between the two followers passed only their RPC port. The check allowed the leader's stop, after which no master was active.

**Cause.** The check judged a link by heartbeats, which use the RPC port.

**Fix.** Once the heartbeats are complete, each remaining coordinator opens a TCP connection to each remaining peer's election port, which must accept it, and quorum port, which may also refuse it, since only a leader listens there. A follower skips its leader's quorum port. The probe sends nothing: by ZooKeeper's `QuorumCnxManager` and `UnifiedServerSocket`, the listener then closes the socket before it looks up a server id, with or without TLS, and logs below the default level. Nothing is probed outside a check. A coordinator of 0.4.0 lacks the call, which gives no reason, and its upgraded peers still probe it.

**Cost.** A check of one of three coordinators makes up to four connections, and takes 3 s more if packets are dropped. It also refuses a follower's stop while the leader and the other follower could not hold an election.

**Remains.** A firewall that refuses connections to the quorum port alone looks like a follower without a listener. A temporary listener was not tried, because it could take the port from a new leader. The expected failure `PeerPortProbeTest#reportsQuorumPortThatRefusesConnections` shows only the probe's verdict. Two coordinators of 0.4.0 do not probe each other, and the servers' links to the client ports are not probed.

**Test.** `StopCheckerTest#refusesStopIfOtherCoordinatorsReachOnlyEachOthersRpcPort`, with a simulated probe, and `PeerPortProbeTest` on real sockets. In one run of the tester's script, the check refused the stop and named the four blocked ports. Without the firewall it allowed the stop, and the cluster served.
