# A file server behind a rejecting firewall gets no relay

**Found by** an independent model tester, on real processes.

**How it showed.** Three of five file servers rejected the region servers' connections. Every read of a file on those three timed out, and `check` was ok. With dropped packets, the other two relayed the calls.

**Cause.** The route took a refusal as proof that the path works and the process has exited. The masters had [the same mistake](partitioned-masters-depose-each-other-and-fence-all-servers.md).

**Fix.** A refusal starts the search for a relay too. It arrives before any relayed probe ends, so the search waits for those, and probes directly once more in case that the server has just started.

**Cost.** Each probe of a stopped file server causes up to four relayed ones, as that of a silent one already did. Not measured.

**Test.** `RelayedCallTest#relaysCallsToServersThatRefuseConnections`.
