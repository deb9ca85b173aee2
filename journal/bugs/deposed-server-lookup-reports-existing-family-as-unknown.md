# A deposed server's lookup makes valid writes fail as invalid

**Found by** an independent model tester, on real processes.

**How it showed.** A region server was partitioned from all other servers, but not from clients. After `alterTable` had added a family, 8 and 5 of 20 clients
failed to write to it with "table 't' has no family 'new'".

**Cause.** A server answered lookups from a map of any age, and a client takes a lookup as proof that its schema is current.

**Fix.** A server answers after a read barrier on its log, and only if this incarnation has had every schema change. Otherwise it forwards the lookup to the master.
A [schema change returns](schema-change-returns-before-dead-server-is-fenced.md) only once that incarnation has it or is fenced, so the answer includes it.
Expiring lookups by the age of the last heartbeat was rejected by reasoning: new clients could then not start without a master.

**Cost.** A lookup takes one more round trip, to the file servers, which it shares with reads. That was not measured.

**Test.** `PartialPartitionTest.deposedServerReturnsNoOutdatedSchema` failed without the fix, both before and after the server learned of its fence.
