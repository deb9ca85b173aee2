# A client with `read` falsifies the replication status at the source

**Found by** an independent model tester, on real processes.

**How it showed.** It took the replication id from the schema, and reported a `complete_until` after a put that the replica lacked. A report of `promoted` removed the alert's metrics.

**Cause.** Reporting needs only `read`, because the target's credential has no other right.

**Fix.** The source stores the name of the client that first reports, and rejects others. `replication create` waits for that report, and fails with the name if another client was faster. Repeating it releases a name that has been silent for 10 s.
A secret was rejected: a target of 0.4.0 would not send it.

**Cost.** One schema change per replication. A credential with a new name needs a repeated `replication create`.

**Tests.** `SecureClusterTest#onlyReplicaReportsAndTableAdministratorDropsReplication`.
