# A copy of the data directories, started at other addresses, destroyed rows of the original

An independent model tester copied a stopped cluster, restarted it, and started the copy beside it. The copied records led the copy's region server to the original's
master and file servers. It took regions, and recorded their files in the copy's catalog. The original lost 400 of 800 rows.

**Cause.** A copy has the original's addresses and cluster id. It also has its disk ids, so the first form of [bound calls](writes-reach-another-file-server.md), which named those, did not help.

**Fix.** Calls name a mount id, which changes at each start of a file server. The copy's catalog has the old ones, so its processes cannot create a log, and therefore
neither join nor become active. They cannot fence or delete the original's replicas either.

**Cost.** After a file server's restart, each client reads its record from ZooKeeper before it can write to it.

**What remains.** A copy of a *running* cluster has valid mount ids until the original's file servers restart. The original's master still accepts the registration of the copy's region server.

**Test.** `ServerIdentityTest.rejectsClientOfCatalogThatWasCopiedBeforeRestart` failed before the fix.
