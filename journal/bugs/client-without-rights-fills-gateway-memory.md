# A client without any right filled a gateway's memory

A review of [rights in the servers](../decisions/rights-in-the-servers.md) predicted it. On a gateway of 0.4.0, such a client started 8,000 writes over eight connections and never sent their requests. They held the memory for writes until their deadline, and the excess got `UNAVAILABLE`.

**Cause.** Only the servers check rights, and they see a call after the gateway has received and parsed it.

**Fix.** Before it reads a client's first request, each shard asks a server whether that client has any right. It repeats the check in the background, at most every 5 s. A denial is never cached, so a grant applies at once.
The check grants nothing, so a client whose first check gets no response within 2 s is admitted.

**Cost.** Two round trips for a client's first call on each shard. Not measured. A client with any right, also on another table, can still use the shared pools.

**Test.** `UnauthorizedCallerTest`.
