# Writers never leave a partitioned, deposed server, because it reports an overload

**Found by** an independent model tester, on real processes.

**How it showed.** A region server with a pending append was partitioned from all other servers. Clients with its location were refused for the whole partition of 130 s,
while others wrote to the new owner.

**Cause.** The server could not learn of its fence, and rejected each write at once with `OVERLOADED`, after which a client keeps its location.

**Fix.** Each shard requests a read barrier every second. While one has been outstanding for 2 s, it fails every request with `UNAVAILABLE`, after which clients look the location up.
That covers every cause of overload, reads, and the released clients. The log's stall time was not used, because responses of a single replica, as on the server's own machine, reset it.

**Cost.** While a server reaches no quorum of its log, new requests are refused and retried instead of waiting in it.

**Test.** `PartialPartitionTest.writerLeavesDeposedServerWithPendingAppend` failed without the fix. Its first version passed on the old code: it left the coordinators reachable.
