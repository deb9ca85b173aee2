# A schema change returns before a dead server is fenced, and later writes are lost

**Found by** an independent model tester, on real processes.

**How it showed.** A region server lost its link to the masters, but not to clients and file servers. A table was then purged and recreated,
or its age limit relaxed. The first 1 to 9 rows that were acknowledged after that call were absent. With a slow fence, up to all 200 were.

**Cause.** The call waited until every server had the new map or was declared dead. A dead server acknowledges writes until its log is fenced,
which comes later. A new master also ignored the servers that its predecessor had revoked, and those whose last regions the purge had removed.

**Fix.** A schema change waits until each server has the map or a fenced log. That includes the servers of earlier terms, and a new master fences
every revoked log at its start. After 20 s the call fails with `OUTCOME_UNKNOWN`, and its retry waits again. Splits, moves and flushes wait in a
queue of their own, so that a log that cannot be fenced does not block them. Any heartbeat response with a newer map version now completes waiters.
Before, only the response to an update did.

**Cost.** While a dead server's log cannot be fenced, as without a coordinator quorum, creations, alterations and drops do not return.
After a failover, they also wait for an unreachable server without regions, for up to 10 failure timeouts.

**What remains.** A write that overlaps a schema change, or follows one with an unknown outcome, may be subject to either schema.

**Tests.** The three tests of a purge in `SchemaFencingTest`. Each lost an acknowledged row without the fix.
