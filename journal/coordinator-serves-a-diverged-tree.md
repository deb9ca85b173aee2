# After one corrupt page or bit, a coordinator serves a tree that lacks records

**Found by** an independent model tester, who zeroed a page of an older log, or flipped a bit of the newest snapshot. The member became ready, and file servers that read
from it deleted all replicas of a file.

**Cause.** ZooKeeper skips the rest of a damaged log, falls back to an older snapshot, and accepts the gap if it ends at a new epoch. It only logs a digest mismatch,
and our tree hid even that for 100,000 transactions.

**Fix.** `VerifiedDatabase` rejects a load that does not end on the digest of its last record, or ends before the newest snapshot or log record. Every later transaction
must match when it is applied, before any response. A read follows a barrier, so it follows a match.

**Rejected.** Comparing only when a transaction is applied blames the wrong members. The followers of a diverged leader would already have logged its digest,
and both would fail their next load. So `DigestPredictor` computes the digest before a proposal is logged, and such a leader gets no acknowledgement.
Members publish what they have rejected, and `DivergenceEvidence` retires the data of the one that a majority contradicts.

**Cost.** Up to four checksums of a znode per transaction. The time was not measured.

**Remains.** A diverged tree that is consistent with its own log can still reach an empty follower in a snapshot. No known disk fault produces such a tree now, but 0.2.0 could.
If a diverged member was the last leader under 0.2.0, the other members' logs have its digests, and their loads fail. All data then stays in place until one of them is declared lost.
In two runs of the first case, the healthy member had rejected the leader before the empty one started. For 15 s the empty member did not serve, and the healthy one kept its data.
No rule guarantees that. The second case was not run.

**Tests.** `VerifiedDatabaseTest#rejectsALogWithAGapBeforeANewEpoch`, `#rejectsAnOlderSnapshotThatTheLogCannotComplete` and `#logsNoProposalOfADivergedLeader`;
`CoordinatorDiskFaultTest#retiresOnlyTheDivergedMember` and `#replacesALogThatIsDamagedBeforeASyncedRecord`.
