# A client of an upgraded copy overwrites rows of the original

An independent model tester rehearsed an upgrade: the original ran 0.2.0, and a copy of its directories started with this version at other addresses.
A put through the copy's master was acknowledged, but it changed the original and not the copy, in 3 of 3 runs.

**Cause.** Until it has reassigned the regions, the copy's master serves locations that name the original's region servers.
A server of 0.2.0 responds to the cluster id's control frame with an error, and handles the request after it. The client sent both together, and tolerated that error.

**Fix.** `ClientConnection` holds requests with a cluster id until the server has responded to a clock probe. An error identifies an old release:
the connection closes, and those calls fail unsent with `UNAVAILABLE`, as at a server of another cluster. A cluster of an old release gives its clients no cluster id,
so their calls are unchanged. Calls of `ServerProtocol` need no probe, because old servers reject their preamble.

**Cost.** One round trip on each new connection, which a call with a strict timeout already took. It was not measured.

**What remains.** Clients of 0.2.0 and earlier have no cluster id, and can still follow the copied locations.

**Test.** `ServerProtocolTest.sendsOnlyCallsWithoutClusterIdToOldRelease`.
