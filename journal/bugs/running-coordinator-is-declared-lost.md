# `node declare-lost` accepts a coordinator of the serving quorum

**Found by** an independent model tester, on real processes.

**How it showed.** One of three hosts was partitioned from the others. Its master accepted the declaration of a running coordinator, which moved its data aside when the partition healed.

**Cause.** The check for heartbeats and the members' validation both used only the coordinators that responded, here one of three.

**Fix.** A majority of the coordinators must respond. A server on the minority's side fails with `UNAVAILABLE`, so the client asks another, which rejects the declaration.
Letting the client ask every server was rejected, because the operator may reach only the minority.

**Cost.** After the loss of two of three coordinators, one must be started, if necessary on an empty directory, before the other is declared. No quorum could form without that start, so only the order changes.

**Test.** `PartitionedViewTest#minorityListsNoNodeAsDownAndDeclaresNoneLost`.
