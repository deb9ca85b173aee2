# A region server of 0.4.0 returned a replica's rows to earlier states during a repeated copy

**Found by** an independent model tester, on real processes. It was a regression of [the fix for lacking rows](replica-lacks-row-beside-repeated-copy.md).

**How it showed.** The source relaxed an age limit. During the copy, `region move` took a replica's region from an upgraded server to one of 0.4.0. Reads returned `sequence=72` after 93 (2 of 2 runs showed such a step), and the replica's own stream had those changes twice. With two upgraded servers, the script passed.

**Cause.** The stored cursor has `follows_uncopied_keys`. Release 0.4.0 kept the unknown field and sent it, so an upgraded source returned the changes of the whole range. But 0.4.0 recovers its position only from the keys below `copy_key`, and applied the other keys' changes since the last checkpoint again.

**Fix.** During such a copy, the stored segment has the bitwise complement of its `copy_generation`. Release 0.4.0 finds a generation that differs from the schema's, so it creates a cursor without the flag, and commits that before it applies a page. An upgraded server decodes the generation and continues.
So the flag no longer survives a target of 0.4.0 whose source, also of 0.4.0, omits the uncopied keys' changes.

**Rejected**, by reading. None was built.

| Option | Reason |
| --- | --- |
| Set the flag only in the query, and store the `next_change_key` for which it holds | 0.4.0 can skip changes and crash before its next checkpoint. The stored key then still matches |
| The source answers a flagged cursor from 0.4.0 with `is_expired` | A source of 0.4.0 does not |
| Store a cursor that 0.4.0 cannot use, so that it waits | The replica would never resume after a downgrade |

**Cost.** A server of 0.4.0 that takes over repeats the segment's copy from its start, and skips the uncopied rows' changes, as in every copy that it starts. If the source then tightens a rule and an upgraded server takes over before that copy ends, [a row can lack its cell until the copy arrives](replica-lacks-row-beside-repeated-copy.md#what-remains). An independent model tester showed that on real processes: the row was absent in 93 of 150 reads. The fix stays, because the old bug needed fewer conditions and repeated changes in the stream. Before this fix, it needed a server of 0.4.0 at the start of the copy or in the source.

**Checked** on real processes with 0.4.0. The tester's script failed before the fix, and passed after it. Another script moved, split and merged both tables and killed both releases' servers during repeated copies. Before the fix, 7 copies had 5 reads of an earlier state. After it, 12 copies had none, and no repeated or skipped change in the replica's stream. Neither had 7 copies under masters of 0.4.0. With only upgraded servers, 16 rule changes beside splits, moves and kills left no row lacking.

**Tests.** `LaggingReplicaTest#returnsNoUncopiedRowToEarlierStateOnServerOfPreviousRelease` emulates 0.4.0 by giving the next owner the stored flag as an unknown field. Its earlier emulation hid the flag from the first owner too, so that no segment ever stored it. `#keepsRowWhoseRuleTightensAfterSplitAndCrashDuringRepeatedCopy` covers upgraded owners. A tester reviewed the new emulation, and found the test as strict. `ReplicasTest` covers the decoding. The mutant is `replica-previous-release-restarts-copy`.
