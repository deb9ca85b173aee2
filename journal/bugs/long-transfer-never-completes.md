# A transfer that takes 8 s never completes within a timeout of 30 s

**Found by** an independent model tester: one get of 16 MB over an idle link of 16 Mbit/s failed after 30 s. So did a put of 12 MB at 1 MB/s.

**Cause.** An attempt timed out after 5 s, whatever its progress. Its response was discarded, and the retry queued behind it.

**Fix.** The time that a connection spends inside response frames does not count against its calls' timeouts. It is credited only when further bytes arrive, so a silent server
is still left within 5 s. A sender cannot see its upload behind socket buffers and proxies, so the server reports the request in progress once a second. That restarts the
timeouts of that call and of later ones. The operation's deadline caps both. Row operations, lookups, calls to the master and backups use this.

The server counts a write's timeout from the client's call. With over 16 KiB in flight, the client now allows the transit to last until the deadline.
A timeout in proportion to the size was rejected: the size of a response is unknown, and a silent server would be left later.

**Cost.** A large write with an unknown outcome can start until its deadline, instead of within its attempt's timeout. A `BulkWriter` holds back that row's next mutation for as long,
and refuses it if its own timeout passes first.

**Remaining.** Calls between servers keep fixed timeouts, and so do released clients.

**Tests.** `TransferProgressTest`, `AttemptTimeoutTest`, and `ServerConnectionTest#reportsAndKeepsUploadThatAdvances`.
