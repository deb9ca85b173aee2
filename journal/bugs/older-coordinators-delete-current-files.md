# Older coordinators deleted files that the current ones needed

An independent model tester copied the coordinators' directories at the moment when three of six file servers failed. The cluster continued on the other three.
Later it started the copy with only the first three. The scan lacked a row, `check` was ok, and recovery deleted log segments. On the current directories, no master became active again.

**Cause.** A file server vouches for the catalog only up to its own stop. The servers that [could have halted the cluster](older-coordinators-halt-the-cluster.md) were absent, and their absence was taken as consent.

**Fix.** Every write after the copy has reached file servers in two failure domains. So `ClusterRestartCheck` blocks seals, deletions and new log segments until at most one registered domain is absent, and `check` names the absent servers.
The wait applies only after a restart of the whole cluster. A status reports whether the server has received a catalog version since its start, and clients send those only after the check. One such server, or one of an earlier release, ends the wait.

| rejected by reasoning | reason |
| --- | --- |
| Keep deleted replicas in a trash directory, and serve meanwhile | The old rows are still served, writes under the copy are lost later, and log segments share journal files |
| File servers wait for each other before they serve | A partition between file servers would then stop a single restarted one |
| Count servers instead of failure domains | One absent machine with several disks would stop a restart |

**Failed attempt.** The first version always awaited a discovery of the servers. With one paused server, that delayed a seal by 0.95 s in `FileRecoveryTest`. It now runs only if two servers have not responded.

**Cost.** Availability: a restart with dead servers in two failure domains needs `node declare-lost`, even if their files were repaired long ago. The first check after a restart lists the servers once. Its time was not measured on real processes.

**What remained.** The copy does not list servers that were added later, which [a later fix](older-coordinators-miss-added-file-servers.md) covers. After `accept-older-coordinators`, no tool reads the later rows, although their bytes are on the disks.

**Tests.** `CoordinatorRollbackTest#servesAndDeletesNothingWhileNewerFileServersAreAbsent` replaces a test that asserted the stale scan. `#restartsOnceOnlyOneFailureDomainIsAbsent` covers the wait.
`#readsLaterRowsAfterOlderCoordinatorsAreAccepted` is an expected failure.
