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

**An empty follower.** A model's reading found that a diverged leader could send its tree to an empty member. Two runs did not show it, because the healthy member had rejected the leader first.
In an idle ensemble it showed at once: the two formed a majority, the healthy member retired its data, and the record was absent from its tree and the new member's.
Now an empty or old member retires its data and joins only after a majority of the others has reported equal digests, or has verified a transaction since it began to ask.
So it must reach that majority, where one serving member sufficed. `CoordinatorDiskFaultTest#copiesNoDivergedTreeToEmptyMember` failed without the rule.

**Remains.** A diverged tree can still reach a member in a snapshot if it diverges after that confirmation, or if the member has data but lags far behind.
Such a member must be able to form a quorum with the leader alone. No known disk fault produces such a tree now, but 0.2.0 could.
If a diverged member was the last leader under 0.2.0, the other members' logs have its digests, and their loads fail. All data then stays in place until one of them is declared lost.

Only the lagging member was run, with a record removed from the leader's memory. It missed 501 transactions and received the snapshot, the intact member retired its data, and the record was lost.
Corrupt memory is outside the fault model, but 0.2.0's data is not, so it is a known issue: `CoordinatorDiskFaultTest#copiesNoDivergedTreeToLaggingMember`.
The lagging member cannot tell this from a healthy leader beside a corrupt third member. A refusal would make that single disk fault need an operator.

**Tests.** `VerifiedDatabaseTest#rejectsALogWithAGapBeforeANewEpoch`, `#rejectsAnOlderSnapshotThatTheLogCannotComplete` and `#logsNoProposalOfADivergedLeader`;
`CoordinatorDiskFaultTest#retiresOnlyTheDivergedMember` and `#replacesALogThatIsDamagedBeforeASyncedRecord`.

Release 0.4.0 [replaced the vote](diverged-coordinator-keeps-its-data.md), and moved these tests of divergence to `DivergedMemberTest`.
