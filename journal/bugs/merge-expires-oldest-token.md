# A merge expires an unread oldest change token

**Found by** an independent model tester's random test, on real processes. A stream was disabled and enabled again, a consumer took the oldest token, and two regions merged. The first read failed as expired, although the stream was seconds old. No change was lost, and a new token read them all. Release 0.4.0 has it too.

**Cause.** The oldest token started each range at its region's expired position, which is 0 if nothing has expired there. A merge keeps the higher of two positions. The discarded stream had raised one of them, and ordinary expiry does the same.

**Failed attempt.** A disabled stream's changes were discarded without raising that position. The next tester found that a client of 0.4.0 then skipped them silently, if it started at an earlier time: only the newer client compares that time with the stream's start. A false error is the lesser bug, so the change was undone.

**Fix.** The seek reads a page from that position, and ends it before its first change, or at the watermark if there is none. So it passes only what a read would pass without returning anything, and takes no bound from a clock.
The first page opens no file, and ends at the files' lowest position. If that precedes the stream's start, an earlier stream's changes are in the way, and the seek continues with further pages. Clients of 0.4.0 already repeat a seek that is not caught up. The expired position and its check are unchanged.

**Cost.** A seek scans up to one page of each memtable, and after a discarded stream also reads its remaining changes. The oldest token has a cursor per region, as every other token has. Neither was measured.

## What remains

A region has one expired position. A split passes it on unchanged, but a merge raises it for one half. That expires a cursor there which is older than the other half's expired changes, even if its own keys have had none.
In plain use such a cursor is older than the retention period: a caught-up or latest token within that period survives the merge. By the code, a replica that is cut off for that long copies the range again, and positions that were ahead of the clocks have the same effect on a younger cursor.

An expired position per key range would fix that. It was not built: a master of 0.4.0 verifies the merged record, and its region servers check only the single position, so it needs a new feature level. Refusing such merges would refuse nearly all of a busy table, whose regions' files expire at different positions.

## Tests

`ChangeStreamTest#keepsOldestTokenOfNewStreamInMergeWithRegionOfDiscardedStream`, `#keepsUnreadOldestTokenInMergeWithRegionWhoseChangesHaveExpired`, `#rejectsOldestTokenWhoseFirstChangeExpiresAfterMerge` and `#keepsCaughtUpAndLatestTokensInMergeWithRegionWhoseChangesHaveExpired`. `#keepsTokenOlderThanRetentionThatHasMissedNoChangeInMerge` is an expected failure.
