# A new client of a 0.2.0 copy overwrites rows of the upgraded original

An independent model tester upgraded a cluster, and started the copy from before the upgrade with 0.2.0 at other addresses. A client of this version had only the copy's seeds.
Its 100 puts were acknowledged, and all overwrote rows of the original, in 2 of 2 runs.

**Cause.** The [fix of the opposite case](client-of-upgraded-copy-writes-to-original.md) relies on a cluster id, and an old release gives none. The copy's master served locations that name the original's servers,
which accept calls without an id for the released clients.

**Fix.** A client without an id sends `OLD_RELEASE_CLUSTER_ID` to every server that is not a seed. Old servers ignore it, and later ones reject it.
After a real upgrade, the client's lookups fall back to the seeds, which give it the id.

**Cost.** A client that runs through the upgrade needs one of its seeds afterwards.

**Test.** Both cases of `OldReleaseSeedTest` failed without the fix. `ServerProtocolTest.sendsCallForOldReleaseToOldRelease` covers the old server. The tester's script passes.
