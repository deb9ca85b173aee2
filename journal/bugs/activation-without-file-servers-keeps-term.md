# A master without file servers keeps its term for up to 640 s

**Found by** an independent model tester, from the code. It was shown only in the simulation.

**How it showed.** All file servers were down for minutes, and returned behind a partition from the master that held the term. The standby reached them, and did not get the term.

**Cause.** Each failed activation doubles the limit on the next, so that large metadata can load. An outage thus raised it to 640 s.

**Fix.** The limit is 20 s while the master reaches no write quorum.

**Cost.** During an outage of the file servers, the term changes about every 20 s.

**Test.** `LastingPartitionTest#replacesActivatingMasterWithoutFileServersAfterLongOutage`.
