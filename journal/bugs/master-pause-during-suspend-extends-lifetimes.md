# A pause of the master during a suspend of other hosts extends lifetimes

A tester's random checker showed it on real processes, with correct wall clocks and an unconfirmed time. The master's virtual machine paused for an hour, in which two of five hosts were suspended and two kept running. Cells then outlived their age limit by that hour.

A [pause needs the monotonic clocks](master-pause-extends-lifetimes-while-host-is-off.md) of half of the hosts, and a suspend needed the master's own boot clock. Neither had counted the hour, so the step was a jump.

The step now counts as a suspend as far as the boot clocks of half of the recently polled hosts have measured it. It stays unconfirmed, like the master's own suspend, and extends no lifetime.
The first attempt required half of all responding hosts, and failed its test: the boot clock of a region server is polled only every 20 s.

The cost was not measured. A correction of slow clocks during a suspend of those hosts now extends nothing, [as for the master's](../decisions/time-interval.md#what-cannot-be-decided).

Test: `PausedHostTest.pauseOfMasterDuringSuspendOfOthersExtendsNoLifetime`.
