# A started copy of the directories destroys rows of the original

An independent model tester copied a stopped cluster's directories, and started the copy at other addresses, with its own `coordinators`. The copy's region server
registered with the original's master and received regions. Its files were recorded in the copy's ZooKeeper, and the original then returned 400 of 800 rows.

**Cause.** The copied records name the original's master, region servers and file servers. The cluster id and the disk ids are copied too, so no check told the two apart.

**Fix.** `/deployment` holds a random id and the coordinators' addresses. A session replaces the id before its first use if most coordinators are at other
addresses (`DeploymentCheck`). Calls carry this id in place of the stored cluster id, and file servers now check it too. A server that has not read the id yet
rejects calls of other servers. The copy is then an independent cluster.

**Rejected designs.** A check at registration would leave the copy's master able to fence the original's logs. Comparing incarnations would miss a copy of a running
cluster. Refusing to start at other addresses would prevent a recovery on new machines.

**Cost.** Two more reads when a session opens. After most coordinators change their address at once, every client and server needs a restart.

**What remains.** Released clients send no id, so one that is seeded with the copy could follow a stale location to the original while the copy recovers. That was not reproduced.
A copy whose coordinators keep their addresses keeps the id.

**Tests.** `CopiedClusterTest` and `DeploymentCheckTest`.
