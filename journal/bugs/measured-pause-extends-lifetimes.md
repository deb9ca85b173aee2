# Time that some clock has measured becomes a lifetime extension

An independent model tester showed two histories on real processes, both after an unconfirmed downtime. Expired cells stayed readable, and 0.4.0 had hidden them. In each, the master took elapsed time for a correction of the clocks.

| history | cause | fix |
| --- | --- | --- |
| Only the master's virtual machine pauses | A running term compared a step only with its own clocks | Heartbeats and polls carry the others' monotonic clocks. What a majority of the hosts has measured is no step at all, as at the start of a term |
| All hosts suspend, and the vote follows in two steps | The first step consumed the whole measured suspend | The rest explains later steps, until every host has voted. It extends only the timestamps between the steps, which were behind |

The tester proposed to count the rest as a plain suspend. That would have expired the puts between the steps early.
Neither rule helps if no clock has counted the time, which leaves [two histories](../decisions/time-interval.md#what-cannot-be-decided). By the code, a failover between the two steps forgets the rest. The cost was not measured.

Tests in `PausedHostTest`: `pauseOfMasterExtendsNoLifetime` and `suspendThatVoteFollowsInTwoStepsExtendsOnlyPutsBetweenThem`.
