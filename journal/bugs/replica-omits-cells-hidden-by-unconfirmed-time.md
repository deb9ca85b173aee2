# A copy omits the cells that an unconfirmed clock jump hides

**Found by** an independent model tester, on real processes.

**How it showed.** A replica was created while the source's clocks were 60 days ahead. After their correction the source had its 1,000 rows again, and the replica, which was `following`, had none.

**Cause.** The copy was an ordinary read, at cluster time. A correction reveals cells without a change that a replica could read.

**Fix.** The source reads a copy at the erasure time. Refusing the copy instead would have stopped it after every power loss of the source.

**Cost.** The copy can include expired cells, which the replica hides by its own time. It needs an upgraded source.

**Tests.** `ReplicaPromotionTest#copiesCellsThatUnconfirmedTimeHides`.
