# `check` forgot a region's unserved time at each new owner

An independent model tester restarted the owner of a region that could not open about every 20 s. `check` was still ok after 86 s without a successful request.

## Cause

The master measured the unserved time per owner, so each death and each takeover restarted the 30 s.

## Fix

`Reconciler` keeps the start of that time by region, until an owner reports the region open or it has no owner.

At first only a live owner's report started it. A second tester showed that `check` was then ok again for 25 s after a server that had been down for 40 s returned, and could not open the region.
A takeover now passes on the time since the owner's death. A third tester showed a regression of that: until the new owner's next report, `check` named a region that served.
It now requests reports first if it has such a region.

## Cost and limits

One map entry per unserved region. A new master started the 30 s again, [until a later fix](check-misses-unserved-region-and-open-segment.md).

## Test

`RackPartitionTest.reportsUnservedRegionInCheckWhileItsOwnersRestart`, `reportsUnservedRegionInCheckAfterTimeWithoutLiveOwner` and `reportsNoUnservedRegionInCheckOnceItServes` failed without their fixes.

## A brief service

An owner that served the region and then stalled or died also restarted the 30 s, so `check` stayed ok for a region that was almost never available. A model's review of the journal listed this. It was not run on real processes.

`RegionOutages` now lets an outage continue the previous one, of which at most 30 s count, less three times the service between them. So the time grows while a region is unserved for over three quarters of the time, and 10 s of service clear it. Stalls of one owner's log count too.
It keeps an entry per region for a minute after an outage. A fixed period of service was rejected, because a fault every few seconds would then add up to an alarm.

The tests are `ClusterCheckTest#addsOutagesUnlessRegionServesLongBetweenThem` and `#addsStallsOfOneOwnersLog`.
