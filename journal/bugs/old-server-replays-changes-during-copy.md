# A region server of 0.4.0 returns a replica's rows to earlier states during a repeated copy

**Found by** an independent model tester, on real processes. This bug is open. It is a regression of [the fix for lacking rows](replica-lacks-row-beside-repeated-copy.md), which stays: that bug needed no mix of releases.

**How it showed.** The source relaxed an age limit. During the copy, `region move` took a replica's region from an upgraded server to one of 0.4.0. Reads returned `sequence=72` after 93 (2 of 2 runs showed such a step), and the replica's own stream had those changes twice. With two upgraded servers, the script passed.

**Cause.** The stored cursor has `follows_uncopied_keys`. Release 0.4.0 keeps the unknown field and sends it, so an upgraded source returns the changes of the whole range. But 0.4.0 recovers its position only from the keys below `copy_key`, and applies the other keys' changes since the last checkpoint again. The rows then catch up.

**Not fixed.** The flag could be stored in `ReplicaSegment`, with the `next_change_key` for which it holds, and be set only in the query. An upgraded server that finds another key would restart the copy. That affects every checkpoint, division and recovery of a segment, and was not built.

**Test.** `LaggingReplicaTest#returnsNoUncopiedRowToEarlierStateOnServerOfPreviousRelease`, an expected failure. It emulates 0.4.0 by setting the flag in requests and removing it from replies. Without that emulation, no read returns an earlier state.
