# A range delete locks its keys while it waits for a throttled flush

**Found by** independent model testers, on real processes. Range deletes locked their keys for 2 to 3 s without an outage, and twice for over a minute in a restart on overloaded CPUs. Reading found a cause.

**Cause.** A range delete locks its keys, and then waits for a running flush that may have their rows. That wait did not count as a request for a flush, so an automatic one kept its pace of 48 MiB/s, which is 2.7 s for the default 128 MiB. It also stayed on threads of the lowest priority, and a restart starts such a flush of every recovered memtable. Bulk loads wait in the same method.

**Fix.** The wait counts, so the flush continues at full speed and normal priority.

**Measured.** A range delete followed the start of an automatic flush of 64 MiB, and a put to its range followed the delete. The machine was overloaded, and the cluster had 3 shared CPUs.

| | the put's duration before, ms | after, ms |
| --- | --- | --- |
| No other load | 1,514, 1,280, 1,185 | 907, 509, 591 |
| Six busy processes on those CPUs | 1,754, 1,635 | 903, 1,100 |

The lock of over a minute was not reproduced, and no restart was run. The low priority would explain it, but that is a guess. The keys still wait for an unthrottled flush of their region.
A move also waits for a running flush without counting, but its regions serve meanwhile.

**Cost.** Such a flush competes with the log, as every requested flush does.

**Tests.** `RangeDeleteTest#endsThrottlingOfFlushThatItWaitsFor`.
