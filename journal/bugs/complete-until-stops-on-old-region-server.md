# `complete_until` stops while a replica's region is on a server of 0.4.0

**Found by** an independent model tester, on real processes. The fix for clock jumps caused it, and no release had it.

**How it showed.** During a rolling upgrade of the target, a region moved from an upgraded server to one of 0.4.0. The rows kept arriving, but `complete_until` stayed at the time of the move.

**Cause.** A segment stored the time of its last synchronization, and the cluster's uptime at that time. The old server advanced the time, and kept the uptime as an unknown field. The lag is the larger of both ages.

**Fix.** The segment stores the difference between the time and the uptime. So the uptime advances with the time, whichever release advances that.

**Cost.** None measured. By the code, if the target's clocks step back while such a region is on an old server, `complete_until` is early by that step until the region is on an upgraded server.

**Test.** `HeadCertificateTest#advancesCompletePositionUnderServerThatRecordsNoUptime`, which failed before the fix.
