# A region server that is declared dead without a quorum of coordinators stops serving

**Found by** an independent model tester, as one stall of 41 s on real processes: a region server was paused during a range delete, just after the quorum was lost. A pause alone, or a range delete alone, did not repeat it. No data was lost. This bug is open.

**Wrong guess.** That the range stayed locked for reads. In a simulation of that order of events, keys outside the range fail too, with "is joining the cluster".

**Cause**, as far as it is known. A master outlives the quorum by 10 s, and can declare a server dead in that time, but cannot fence its log. The server gives up its incarnation, apparently when its commit is refused. Both its new log and the takeover of its regions need the coordinators.

**Not fixed.** The master would have to reach the coordinators before each verdict, which changes the timing of every takeover. That was not attempted.

**Test.** `RangeDeleteTest#servesOtherKeysIfOwnerIsDeclaredDeadWithoutCoordinators`, an expected failure. The regions return with the quorum.
