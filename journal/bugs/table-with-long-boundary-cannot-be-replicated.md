# A table with a boundary of 4,097 bytes cannot be replicated

**Found by** an independent model tester, on real processes.

**How it showed.** `replication create` failed with "the split key has 4097 bytes".

**Cause.** It sent the source's boundaries as split keys, whose length, number and total size are limited.

**Fix.** It omits those that are longer than a key, and every second one while the list is too large.

**Cost.** Such a replica starts with fewer regions.

**Tests.** `ReplicationEndpointTest`.
