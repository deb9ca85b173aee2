# A follower that is blocked in a write to a dead leader joins no election

An independent model tester dropped the packets to the coordinators' leader for 0.5 s while a ZooKeeper client of its own wrote 6 MB, and then removed the leader without a reset. The two others had no quorum for the 240 s observed, also under 0.2.0.

**Cause.** A follower's write of a forwarded request has no timeout, and holds a lock that its main thread needs to answer a ping. That thread then never reaches its read timeout.

**Status.** It was not shown with the store's own load: under splits, the quorum returned after 16 of 16 such losses. The send queue reached 249 KB there, and 957 KB when it blocked.
Links with a smaller send buffer were not run, and no fix was tried. The candidates are `zookeeper.learner.asyncSending`, and closing the socket from another thread.
