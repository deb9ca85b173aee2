# A master without region servers keeps its term beside an unregistered one

**Found by** an independent model tester, on real processes in network namespaces.

**How it showed.** A region server started behind a partition from the active master, and the other two were then lost. No region served, although the standby reached that server. Release 0.4.0 recovered in 5.7 s, so this was a regression of [the comparison between masters](partitioned-masters-depose-each-other-and-fence-all-servers.md). A new cluster whose first master no region server could call did not start either.

**Cause.** The masters compared only the servers that had registered, and both counted none.

**Fix.** A master that is connected with under half of its region servers reads the heartbeats at the coordinators, and adds those addresses to the comparison. The resignation of 0.4.0 was not restored, because it acts on the master's own failed calls alone.

**Cost.** Such a master calls each coordinator once a second. Nothing was measured.

**Tests.** Both cases of `UnregisteredServerTest` failed without the fix. One replaces the expected failure in `LastingPartitionTest`, whose cluster has no heartbeats to coordinators.
