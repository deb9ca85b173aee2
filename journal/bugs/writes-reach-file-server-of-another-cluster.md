# A cluster wrote to removed file servers that had joined another cluster

An independent model tester removed three file servers as the manual says, and reused their addresses, which were also their names, in a second cluster.
The first cluster placed replicas there, and the second deleted them.

**Cause.** A probe compared only the name, and its success revoked the declaration that the server was lost.

**Fix.** A status counts only if it has the mount id of the server's record, which is read again after a mismatch. [Calls name that id](writes-reach-another-file-server.md) too, which covers the time between probes.

**Cost.** One ZooKeeper read per probe of such an address.

**Test.** `ServerIdentityTest.writesNothingToServerOfAnotherClusterWithSameAddressAndName` failed before the fix.
