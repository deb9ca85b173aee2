# Puts under clocks that are behind expire at the correction

Three expected failures had shown it, and an independent model tester reproduced four forms: clocks that boot behind by less than the downtime, that boot at a saved time, that fall after a pause of the virtual machines, and whose long error recurs. Seconds after an acknowledged put, its row was empty.

The cluster cannot detect these errors at the put, and refusing would stop ingest after every power loss. But it sees the correction. `LifetimeExtensionTracker` records from when the latest time may be behind, and adds each later jump to the lifetimes that have begun since, until the time is confirmed.
The extensions are in the clock's metadata row and in each heartbeat. A region server adds them to its copy of the schemas, so reads, compactions, retired rules and change retention apply them. The recurring error no longer confirms itself in the first place.

[The design](../decisions/time-interval.md) has the alternatives, and the histories that remain.

The cost: a cell that has expired by its timestamp is checked against up to 32 extensions, which was not measured. If the jump was a pause of the virtual machines, the cells expire late by it. Replicas and other clusters [got the extensions later](copies-lack-lifetime-extensions.md).

Tests: `LifetimeExtensionTest`, `ClockCorrectionTest.keepsPutWhenClocksFallBehindAgainAfterLongError` and `RandomClockHistoryTest`.
