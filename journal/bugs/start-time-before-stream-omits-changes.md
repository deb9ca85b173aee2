# A start time from before the stream omits changes without an error

**Found by** an independent model tester, on real processes.

**How it showed.** `changes --start-time` printed only the later of two puts, and exited with 0, if the stream had been enabled, enabled again or undropped between them. The manual called that a difference from Bigtable.

**Cause.** Nothing recorded when a stream began.

**Fix.** The schema has that time, and a token has the start position that its consumer chose. The reader fails if that is earlier. A second commit sets the time, after every server has the stream or is fenced.
A server cannot make this check, because an idle range's valid cursor is older than its stream too. An idle watermark is raised above the start at the first read, so a new replica's `complete_until` is a valid start time.

**Cost.** Enabling a stream takes two schema changes. Streams that 0.4.0 enabled have no start time, and its clients do not check one.

**Tests.** `StreamHistoryTest`: `rejectsStartTimeBeforeStream` and `acceptsCompletePositionOfNewReplicaAsStartTime`.
