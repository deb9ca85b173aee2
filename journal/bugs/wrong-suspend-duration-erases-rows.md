# A wrongly measured suspend counts as proof

The manual stated it, and an independent model tester showed it. The processes were stopped, and the hosts resumed from a suspend with hardware clocks 200 days ahead. The time was confirmed at the start, and 1,000 of 1,000 rows were erased.

`CLOCK_BOOTTIME` proved the downtime, and the kernel advances it by the same hardware clock as the wall clock. Readings and stored samples now carry the suspended part, and only the rest is proof. Samples of 0.4.0 lack it and count as before, so a rolling upgrade leaves the time confirmed.

The cost: a laptop that sleeps with a stopped cluster needs `clock confirm`, as it did with a running one. A stop on hosts that keep running needs none. The simulation had emulated such a stop by a suspend, and now advances the running time.

Test: `DowntimeTest.suspendOrSlewProvesNoDowntime`.
