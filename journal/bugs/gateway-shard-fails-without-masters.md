# Without masters, the gateway's shards that had no call yet failed all reads

An independent model tester killed both masters, which were the gateway's only seeds. Six of eight new connections got `UNAVAILABLE`.

**Cause.** Each shard has its own client, which learned the region servers only at its first call.

**Fix.** Each shard asks for them at the start, every 250 ms until it knows one, and then every 10 s.

**What remains.** A gateway that has never reached a seed responds with `UNAVAILABLE` at once, and leaves the retries to its callers.

**Test.** `GatewayStartTest` timed out without the fix, since the seed was never called.
