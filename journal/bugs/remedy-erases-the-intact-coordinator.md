# The remedy for a refused snapshot could erase the only intact coordinator

A model's review of the documented limits found this. After an upgrade from 0.3.0, a lagging coordinator [refuses an unconfirmed snapshot](diverged-coordinator-keeps-its-data.md#trees-that-diverged-under-an-earlier-release).
Its message and the manual said to empty the one with wrong records, "or else another follower". With a diverged leader, that follower is the only current intact member, and the others then take the leader's tree.

**Cause.** Two disks do not show which of them has diverged, and the advice guessed. Keeping the emptied directory did not suffice, because a master on wrong records deletes files.

**Fix.** The message and the manual now require a copy of all directories first, and a check of the result before that copy is deleted. The protocol is unchanged, so there is no cost.

**What remains.** If the intact member's disk is lost, the diverged tree replaces that of the lagging member.
That is [undecidable](diverged-coordinator-keeps-its-data.md#trees-that-diverged-under-an-earlier-release), so `DivergedMemberTest#servesRecordsOfLaggingMemberIfOnlyOtherTreeHasDiverged` is an expected failure.

**The replaced records are kept.** A later purge used to delete them. Before it takes a snapshot that only a lack of other trees approves, a member now copies its data to `zookeeper.unconfirmed`, which nothing deletes.
That costs one copy of its data, once. Without the space for it, the member does not join. The copy lags, so file servers count it as older coordinators, and it does not bring back files that a master has deleted.
`#keepsRecordsOfLaggingMemberIfOnlyOtherTreeHasDiverged` starts an ensemble from the copy, and has the mutant `unconfirmed-data-copy`.
