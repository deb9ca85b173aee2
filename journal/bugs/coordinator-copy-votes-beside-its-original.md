# A coordinator on a copied directory voted beside its original

**Problem.** Only the renewal of an empty or old disk drew a new [incarnation](replaced-coordinator-votes-beside-its-replacement.md#a-replacement-with-the-same-address).
A process on a copy of a cut-off coordinator's directory had the incarnation of the original, both voted, and a partition gave two leaders.

**Decision.** Every start draws an incarnation, so a start and a renewal share one rule. A process first hears from a majority of the others, or from its pinned quorum, that its disk is current.
It then draws its incarnation, and starts ZooKeeper when such a set has stored it. `IncarnationFence` already keeps a lower incarnation out of their quorums.
A restart needed those same peers before, so it waits for no further member. No stored format changes.

## The model

[coordinator_copy_model.py](coordinator_copy_model.py) searches all interleavings of two processes of one member, two peers, one restart of the original and one pin.
It omits five members, declarations, rollbacks, incarnations that spread through a third member, and ZooKeeper's connections.

| rule | states | with two disjoint quorums |
| --- | --- | --- |
| One incarnation per disk, as in 0.3.0 | 21,988 | 2,000 |
| One per start, stored by one peer | 86,113 | 3,710 |
| One per start, stored by both peers or the pinned one | 39,363 | 43 |
| The same, and a pin passes one disk epoch | 59,262 | 43 |
| The same, and a pin passes two disk epochs (chosen) | 58,563 | 0 |

In the third row, the copy precedes the pin, and the original restarts under the pin while the copy starts. Both pass their check, and the original draws the higher random bits.
It serves with the pinned peer, and the copy with the excluded one. An earlier model missed this, because it assumed that any response of the excluded member makes the pin obsolete.
Only a higher disk epoch does. With two epochs per pin, the copy is behind the original even after its admission, and the pinned peer tells it so.

**Wrong guesses.** The earlier entry expected that an incarnation per start would end the restarts of a pinned quorum. It does not, because the pin already proves that the original has no other quorum.
Two other rules were written first, and each failed in the model when the peer stored its pin after its response to the copy:

- The copy waits while a peer's pin excludes a voting member. This also needed a new status field.
- A pinned peer stores only the first of two concurrent incarnations.

**Cost.** A peer that fails between the check and the publication, about 50 ms, now makes the start wait, as it would have if it had failed earlier.
An incarnation that only an absent peer has stored can supersede the member after the loss of its disk, and it then needs a restart. That took two lost disks before. Now it takes an interrupted start and one.

Starts take as long as before. These are the seconds from the launch of three coordinator processes, or of one, to readiness, in three alternating runs on 4 CPUs:

| start | 0.3.0 | now |
| --- | --- | --- |
| A new ensemble | 3.1, 2.7, 2.9 | 2.8, 2.9, 2.6 |
| The killed leader | 1.8, 1.8, 2.0 | 1.9, 1.8, 1.8 |
| All three, after a kill | 2.7, 3.0, 3.1 | 2.6, 2.9, 2.6 |
| A pinned pair, without the third | 2.5, 2.4, 2.2 | 2.2, 2.2, 2.1 |
| An empty disk | 2.5, 2.6, 2.5 | 2.4, 2.5, 2.6 |

**Tests.** `DuplicateMemberTest#admitsNoProcessWhoseDirectoryCopyHasJoined`, which was the expected failure, the three tests after it, and the mutant `superseded-publication`.

**Not tried.** Raft through Ratis trusts disks and identities too, so it would need the same fence.
