# A suspend is counted again for a later correction, and cells expire early

An independent model tester suspended five hosts whose clocks counted 8 of 12 hours, wrote rows with an age limit of 1 hour, and corrected the clocks by 4 hours. The rows expired at once. No release had this bug.

The master [counts a suspend that other hosts have measured](master-pause-during-suspend-extends-lifetimes.md). If heartbeats completed the vote before a poll had read those hosts' boot clocks, their measurement stayed unused. It then explained the correction as a suspend, which extends no lifetime.

Each step now discards the earlier boot clock readings, so a suspend can explain only the step that follows it. A second step before the next two polls of a host has no evidence from that host, which can only delay an expiry.

With the fix, all rows kept their age in three rounds on real processes.

Test: `PausedHostTest#suspendExplainsNoLaterCorrection`.
