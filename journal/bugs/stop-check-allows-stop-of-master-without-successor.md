# `node check-stop` allows the stop of a master whose successor cannot serve

**Found by** an independent model tester, from the code. Both cases were shown only in the simulation.

| case | cause | fix | test |
| --- | --- | --- | --- |
| The standby reaches only the rack of the first region servers, and is ready | It surveyed the first five | It surveys nine, at equal distances in address order | `StandbyTest#isUnreadyIfItReachesOnlyTheFirstServers` |
| The successor gets no majority of the clocks, so it rejects puts to tables with an age limit | The check ignored the clocks | It asks the active master whether most hosts report without it | `StopCheckerTest#refusesStopOfActiveMasterThatCompletesClockMajority` |

The second refusal needs an unresponsive process, or else a cluster of two hosts could never restart its master. A master of 0.4.0 does not report the condition.

**Cost.** Four more probes twice a second for each standby, and one call in a check of a master. Nothing was measured.

**Remains.** A sample can still misjudge a standby that reaches about half of the servers.
