# A revoked client read the console's row keys without a quorum

The manual stated it as a limit, and a model's review of the documents counted it as a bug. On real processes of 0.4.0, a standby master was paused during a `revoke`, and the coordinators afterwards. The master then served the console to the revoked client.

**Cause.** The HTTP port ignored whether its look for a revocation had reached anyone. That is intended for `/metrics`, which must work in an outage and has no row key.

**Fix.** The console requires a read of the policy, or the copies of a majority of the coordinators. A coordinator with an empty disk does not count, unlike for `declare-lost`, because it may have had the only reachable copy of the revocation.

**Cost.** While a majority of the coordinators is down, the console responds to a client with 503, and needs a server's credential. `node list` and `/metrics` work as before. A console without keys for that case was not built.

**Tests.** `HttpSecurityTest` failed without the fix. `AccessControlTest.userDataRequiresMajorityOfPolicyCopies` covers the copies. The real run gave 503 with the fix.
