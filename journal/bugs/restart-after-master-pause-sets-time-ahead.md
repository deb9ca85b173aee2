# A restart soon after a pause of the master dates puts ahead

A model's reading suspected it, and an independent model tester showed it. The master's machine was suspended for 25 s, and the master restarted 3 s later. A put then got a timestamp 25 s ahead and outlived its age limit, and the time was unconfirmed. Four of seven hosts had only a region server.

It was a regression of the [measured pause](measured-pause-extends-lifetimes.md). The stored time included the pause. The stored boot clock readings of the region servers, which are polled every 20 s, did not. So the next term measured a downtime that was too long, and recorded a step back.

When it accepts a pause, the master now discards the readings that omit it, and polls those processes again. Shifting the readings was rejected, because a host may have paused together with the master.

The cost, not measured: one poll per process and pause.

Test: `PausedHostTest.restartAfterPauseOfMasterCountsPauseOnce`.
