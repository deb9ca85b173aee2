# Oversized regions of one row stop all splits by size on their shard

An independent model tester gave a table a maximum region size below its row size. A second table stayed one region at 34 times its maximum size.

**Cause.** `SizeSplitScheduler` took the first four due regions every 100 ms, and a failed split was due again after 1 s. So 40 such regions took every slot.

**Fix.** Regions take the slots in the order of their last failure, those without one first. A region with fewer than two rows is tried again only when its size or record has changed.

**Result.** Beside 300 such regions, the second table split into 64. The logs had 304 failed splits in all, instead of 40 a second.

**Test.** `SplitStarvationTest`.
