# A merge expires an unread oldest change token

**Found by** an independent model tester's random test, on real processes. A stream was disabled and enabled again, a consumer took the oldest token, and two regions merged. The first read failed as expired, although the stream was seconds old. No change was lost, and a new token read them all. Release 0.4.0 has it too.

**Cause.** The oldest token starts each range at its region's expired position, which is 0 if nothing has expired there. A merge keeps the higher of two positions. The discarded stream had raised one of them, and ordinary expiry does the same.

**Failed attempt.** A disabled stream's changes were discarded without raising that position. The next tester found that a client of 0.4.0 then skipped them silently, if it started at an earlier time: only the newer client compares that time with the stream's start. A false error is the lesser bug, so the change was undone.

**Not built.** The token could start just below each range's first retained change. Memtables know only their highest position, and a bound from the time could skip changes whose positions lag.

**Tests.** The bug is open. `ChangeStreamTest#keepsOldestTokenOfNewStreamInMergeWithRegionOfDiscardedStream` and `#keepsUnreadOldestTokenInMergeWithRegionWhoseChangesHaveExpired` are expected failures.
