# The last replica of a chain reports missing writes as complete

**Found by** an independent model tester, on real processes.

**How it showed.** In a chain of two replicas, the first had a backlog. The second showed a `lag_ms` of 19 and a current `complete_until`, and had 10,010 of 40,000 rows after the planned switch.

**Cause.** A caught-up page counted as proof about the origin, although a replica's idle watermark follows its own clock.

**Fix.** A replica's pages carry the complete position and the lag of its committed segments. Its follower claims no more than those.

**Cost.** Each hop adds a checkpoint interval, of 5 s or more, to the reported lag. A source replica of 0.4.0 sends no such figures, so its follower's stand still until it is upgraded.

**Tests.** `ReplicaPromotionTest#reportsLagOfFirstHopInChain`.
