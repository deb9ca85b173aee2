# Repeated stop checks refuse a safe stop

**Found by** an independent model tester of the quorum port's probe, on real processes. Four `node check-stop --wait` commands polled five healthy coordinators, and all failed with a blocked quorum port.

**Cause.** A follower held its quorum port open for the probes, but accepted no connection. After 50 of them, the kernel dropped the next, as a firewall does.

**Fix.** The follower discards the queued connections before each probe.

**Cost.** None measured.

**Test.** `PeerPortProbeTest#probesOfFollowerExceedBacklogOfItsQuorumPort`.
