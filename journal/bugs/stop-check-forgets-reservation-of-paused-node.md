# `node check-stop` forgot the reservation of a paused node

**Found by** an independent model tester, from the code.

**How it showed.** A paused node's stop was allowed. The check of an exited peer, or of a peer that the role could also spare, then replaced that reservation. Once the paused node had resumed, a third one's stop was allowed beside it.

**Cause.** A role had one reservation, and that of a node without heartbeats counted as ended.

**Fix.** The record keeps the reservations of up to 256 nodes without heartbeats. Each holds again when its node resumes. A server of 0.4.0 ignores them, and drops them at its next check.

**Cost.** A node that was allowed to stop while it was unreachable delays the checks of its role by 30 s after its return, now also if another was checked in between.

**Test.** `PartitionedViewTest#keepsReservationOfPausedNodeAfterCheckOfPeer`.
