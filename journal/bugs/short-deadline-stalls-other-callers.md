# One caller's short deadline stalled the other callers of a client

An independent model tester wrote through a gateway with deadlines of 1 ms. On a healthy cluster, a caller with a deadline of 20 s stalled for 1 to 2 s, 8 or 9 times in 25 s.

**Cause.** A server responds to an expired request with `UNAVAILABLE`, which the client took for an unreachable server. It then admitted one operation as a probe.
A probe that ended without being sent blocked all others for a second.

**Fix.** An expiry counts as a response. A probe that ends, in any way, admits the next one.

That was not enough: the tester's load still had a write of 965 ms. A request expires with its earliest deadline, so the long write expired with the short ones beside it.
Writes now share a request only if their timeouts are within a factor of 4, or all above 4.3 s.

| the tester's load, one run each on a busy machine | writes in 25 s | slowest |
| --- | --- | --- |
| First fix | 838 | 965 ms |
| Both fixes | 1,438 | 353 ms |
| No short deadlines | 3,553 | 103 ms |

**Cost.** Callers with different short timeouts send more requests.

**Test.** In `RetryTest`, `sendsOtherOperationsAtOnceAfterRequestExpiresAtServer`, `admitsNextProbeAfterProbeEndsWithoutBeingSent` and
`sendsWriteWithShortDeadlineInSeparateRequest` failed without the fixes.
