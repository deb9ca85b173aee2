# The training run of the ahead-of-time cache sometimes replays no log

**Found by** an intermittent failure of `AotCacheTest#trainedMasterAndRegionServerReplayLogs`, in one of two runs on busy CPUs. Such a cache lacks the profile of a replay, and no data is affected.

**Cause.** At the restart, the other region server joined first and got both logs. In the later takeover, the trained server was a follower, and already had every row.

**Fix.** The training starts and restarts with only the trained server, and adds the other one afterwards. The test is unchanged.

**Cost.** One more wait for a start in each recording, which was not measured.
