# Without a coordinator quorum, reads of files that were not open yet failed

An independent model tester restarted a cluster with 300 flushed regions and then stopped two coordinators. Writes continued, and `count` failed.

**Cause.** A server read a file's catalog record at its first use. Clones and moved regions had the same gap.

**Fix.** A server loads the records of each region that it opens, in batches, and retries until it has them. The target of a move loads them first, and the move fails otherwise.

**Cost.** One ZooKeeper read per 128 uncached files of an opening. The cache now holds the records of all of a server's regions, also beyond 100,000. Without a quorum, a region with files usually cannot move.

The opening does not wait for the load. [A later fix](reads-fail-without-a-current-record.md) covers a quorum that is lost before the load ends.

**Test.** `ReadsWithoutQuorumTest` failed before the fix.
