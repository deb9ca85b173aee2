# The results of appends stayed on disk in an idle region

An independent model tester saw 2,100 one-byte appends to a large cell take 7.3 GiB of disk.

**Cause.** An append's deduplication record holds the whole new value, because a retry must return it. Records expire after `storage.receipt-retention`, but only a rewrite discards them, and no rule rewrote the files of an idle region.

**Fix.** `ReclaimPolicy` rewrites a file whose results have all expired, if it is over 1 MiB larger than twice its cells.

**Cost.** At most one further rewrite of such a file.

**What remains.** Until they expire, the results take the cell's size per append. Full disks reject writes as usual.

**Test.** `AppendSpaceTest` failed before the fix: the region had not shrunk after 7 simulated minutes.
