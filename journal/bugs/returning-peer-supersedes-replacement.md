# A returning coordinator made a healthy replacement leave the quorum

A model's review of the documented costs found it. Of five coordinators, one stored another's start and stopped. That other's disk was replaced. When the first returned, the replacement reported "has replaced it" until its restart.

**Cause.** The lost start and the renewal had the same start count, so their random bits decided the order.

**Fix.** A renewal skips one start count. That passes any lost start, because a start first tells its previous incarnation to the peers that admit it.
It also takes at least the peers' mean disk epoch, which rises about once a second, so it passes a lost renewal. The fence needs only an incarnation above the known one, so safety depends on neither rule.

**Rejected.** A superseded process that draws a higher incarnation cannot tell a lost start from a concurrent one, so two live processes would displace each other.

**Cost.** None in time or format. Two renewals within about a second, or after a declaration has reset a peer's disk epoch, can still tie if only an absent peer has stored the first.

**Test.** `DuplicateMemberTest#keepsReplacementAfterReturnOfPeerWithLostRenewal`, for a lost start and a lost renewal. It was the expected failure, and was not run as separate processes.
