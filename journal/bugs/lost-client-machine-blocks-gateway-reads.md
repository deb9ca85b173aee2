# One lost client machine blocked all reads of a gateway shard

An independent model tester dropped the packets of a client with 128 open scans. Ten minutes later, the shard still served no read.

**Cause.** The gateway had no keepalive, so the scans held their pages.

**Fix.** It pings a connection after `gateway.client-timeout` of silence, 30 s by default, and ends its calls if the response takes as long again.

**Cost.** A client that pauses for over 30 s may lose its connection, and has to retry.

**Test.** `GatewayTimeoutTest.closesUnresponsiveConnectionWithoutCancelCode` timed out without the fix.
