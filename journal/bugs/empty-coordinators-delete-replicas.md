# One start of the coordinators on empty directories deleted all replicas

An independent model tester restarted all coordinators on empty directories under running servers. The master listed an empty catalog, and the
file servers deleted every replica before their next disk epoch stopped them. Restoring the directories restored no row.

**Cause.** The cluster id was compared only when a file server started. A later ZooKeeper session was trusted because of its address.

**Fix.** The first request of each session now reads the cluster id. A store keeps the first id that it sees, and closes a session with another
or none. Its first session creates the id if there is none: otherwise a master that started before the first file server would have no id to compare.
Deletion also [needs more than an absent record](one-absent-record-deletes-data.md) now.

**Cost.** No further request, except at a cluster's first start. A process that *starts* against the wrong ensemble keeps that id, and needs a restart
once the right one is back. Its errors say so.

**Test.** `ClusterIdCheckTest` failed before the fix.
