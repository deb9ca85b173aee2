# A slew of the master's clock erases a proved pause

**Open. Found by** an independent model tester, on real processes.

**How it showed.** Four of five hosts paused for 4 s, and the master's time service was the first to correct its clock, by a slew of 1/12. Puts under an age limit were refused for 36 s. Then 292 were acknowledged 4 s behind, and a cell expired early after the correction. A slew back had the same effect.

**Cause**, by reading. `PeerClocks` keeps both a peer's bound and cluster time as offsets from the local monotonic clock, which is slewed. A forward slew lowers the bound twice, in `setClusterOffset` and in `advanceProvedBound`. A slew back raises the cluster offset, but the bound rises only by steps. So the lead falls at the slew's rate, although cluster time has gained nothing.

**Not tried.** The offsets could be relative to the unslewed clock. Masters and region servers share that class, and each recent change of it caused a regression, so it needs a tester's check.

**Test.** `PausedHostTest#slewOfMasterErasesProofOfPause` is the expected failure, for the slew back.
