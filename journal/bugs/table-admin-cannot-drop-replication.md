# A table's administrator cannot drop its replication

**Found by** an independent model tester, on real processes.

**How it showed.** `replication create` succeeded, and `replication drop` was denied.

**Cause.** The command first lists the replications, which needed `admin` on every table.

**Fix.** The list is filtered by rights, as that of snapshots is. The command always sends the drop, so a client without the right gets that denial.

**Cost.** `replication status` prints an empty list to a client without `admin`, instead of a denial.

**Tests.** `SecureClusterTest#onlyReplicaReportsAndTableAdministratorDropsReplication`.
