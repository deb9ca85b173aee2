# `node check-stop` ignored a firewall on the coordinators' ZooKeeper ports

**Found by** an independent model tester, on real processes in network namespaces.

**How it showed.** A firewall between the two followers passed only their RPC port. The check allowed the leader's stop, after which no master was active.

**Cause.** The check judged a link by heartbeats, which use the RPC port.

**Fix.** Once the heartbeats are complete, each remaining coordinator opens a TCP connection to each remaining peer's election port, which must accept it, and quorum port. A follower skips its leader's quorum port. The probe sends nothing: by ZooKeeper's `QuorumCnxManager` and `UnifiedServerSocket`, the listener then closes the socket before it looks up a server id, with or without TLS, and logs below the default level. Nothing is probed outside a check. A coordinator of 0.4.0 lacks the call, which gives no reason, and its upgraded peers still probe it.

**Cost.** A check of one of three coordinators makes up to four connections, and takes 3 s more if packets are dropped. It also refuses a follower's stop while the leader and the other follower could not hold an election.

**Test.** `StopCheckerTest#refusesStopIfOtherCoordinatorsReachOnlyEachOthersRpcPort`, with a simulated probe, and `PeerPortProbeTest` on real sockets. In one run of the tester's script, the check refused the stop and named the four blocked ports. Without the firewall it allowed the stop, and the cluster served.

## A firewall that refuses the quorum port

A refusal looked like a follower without a listener, so the first fix accepted it. A call that failed also gave no reason, whatever its cause.

**Fix.** Before the probe, the peer gets `OpenQuorumPort`, and a follower then listens on that port for 5 s, so the connection must succeed. The first fix had rejected this, because the listener could take the port from a new leader. `QuorumPortListener` therefore closes it on ZooKeeper's own thread when the member stops following, which precedes every election. A follower whose port another program holds could never lead, and is now reported too. If a ready coordinator does not respond to the checking server, or its probe times out, the stop is refused.

**Rejected.** A permanent listener would accept the followers of a former leader, which now get a quick refusal.

**Cost.** One more call per probe, not measured. A server that is cut off from a ready coordinator allows no stop of another one.

**Tests.** `PeerPortProbeTest#reportsQuorumPortThatRefusesConnections`, `#reportsQuorumPortThatAnotherProgramHolds` and `StopCheckerTest#refusesStopIfPortProbeTimesOut`. `PeerPortProbeTest#probesOfHealthyMembersDoNotPreventFailover` stops the leader while the listeners are open. In one run each on real processes, the check allowed the fatal stop before the fix, and named both refused ports after it.

## What remains

A coordinator of 0.4.0 neither probes nor listens on request, and a refusal of every stop would block its rolling upgrade. `StopCheckerTest#refusesStopIfCoordinatorsOfEarlierReleaseReachOnlyEachOthersRpcPort` is the expected failure.
