# Shard repair stopped while two of ten file servers were dead

An independent model tester killed two of ten file servers, and declared neither lost. Every 6 + 3 file stayed under-replicated, although eight failure domains had space.

**Cause.** A file left its layout only if the cluster had too few *members*, and dead servers count as members. No unused domain was left for the ninth shard.

**Fix.** `ShardRepairer` does not count a server whose disk has failed, or that has been unreachable for four times `file-service.repair-delay`. The file then [takes a narrower code](returns-to-replicas-fill-the-disks.md).

**Cost.** An outage of two of ten machines for over a minute now rewrites the erasure-coded files. They keep the 4 + 3 code when the machines return, which takes 17% more space until a compaction replaces them.

This repair [was later limited](outage-of-two-servers-fills-the-other-disks.md) to disks with ample space.

**Tests.** The cases with dead servers of `ShrunkClusterTest#convergesAboveReservedSpace`. `#keepsCodeWhileServersMayBeRestarting` covers the delay.
