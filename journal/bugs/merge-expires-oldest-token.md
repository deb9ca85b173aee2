# A merge expires an unread oldest change token

**Found by** an independent model tester's random test, on real processes. A stream was disabled and enabled again, a consumer took the oldest token, and two regions merged. The first read failed as expired, although the stream was seconds old. No change was lost, and a new token read them all. Release 0.4.0 has it too.

**Cause.** The oldest token starts each range at its region's expired position, which is 0 if nothing has expired there. A merge keeps the higher of two positions. The discarded stream had raised one of them.

**Fix.** The changes of a disabled stream are discarded without raising that position, as those of an earlier stream already were.

**What remains.** Ordinary expiry in one region has the same effect. The token could start just below each range's first retained change instead. That was not built: memtables know only their highest position, and a bound from the time could skip changes whose positions lag.

**Cost.** None.

**Tests.** `ChangeStreamTest#keepsOldestTokenOfNewStreamInMergeWithRegionOfDiscardedStream`, with the mutant `discarded-stream-position`, and the expected failure `#keepsUnreadOldestTokenInMergeWithRegionWhoseChangesHaveExpired`.
