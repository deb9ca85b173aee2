# A server of an old release joins an upgraded cluster and loses writes

An independent model tester left two file servers and a region server on 0.1.0 in an upgrade. That region server ignored a range tombstone, and returned 100 deleted rows.
Its flush had no range delete sequence, so 100 acknowledged rows were masked once it was upgraded. An old standby master also won an election once.

**Cause.** Only some records had versions. Neither ZooKeeper sessions nor calls among servers carried one.

**Fix.**

- Coordinators require an authentication scheme that only new servers announce, and that old coordinators reject (`ReleaseAuthentication`).
- Calls among servers use version 2 of the preamble, which old servers reject, and new servers require (`ServerProtocol`). Calls of clients keep version 1.
- A coordinator excludes an old member from its quorum, and writes `generations` in version 2.
- Old releases exit when most coordinators respond to their start probe with `UNAUTHENTICATED`, so new coordinators use that code to make them print the cause.

**Cost.** The upgrade from 0.2.0 cannot be rolling. Two servers have a second connection in a traffic class if they also exchange calls of clients.

**What remains.** An old server that starts before the coordinators does not exit. It retries, and the coordinators log each rejection. An old gateway without TLS works as a released client does.

**On real processes.** Masters, region servers, file servers and coordinators of both releases stayed out of a new cluster, and new ones out of clusters of both releases.
TLS clusters of both releases, killed with references and unflushed logs, returned every cell to the old and the new command line after the upgrade. From 0.2.0, so did a snapshot,
an undrop and a restored backup. The old release refused the upgraded directories, and ran again on their earlier copy.

**Tests.** `ServerProtocolTest` and `OldReleaseTest`.
