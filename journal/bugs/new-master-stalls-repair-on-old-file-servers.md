# A new master stalled shard repair while a file server ran 0.4.0

A model tester ran a new master beside file servers of 0.4.0, with eight failure domains left for 6 + 3 files. The files stayed under-replicated, so `node check-stop` stopped the rolling restart. A master of 0.4.0 repaired the same cluster. It was a regression of [the direct change of code](returns-to-replicas-fill-the-disks.md), and was never released.

**Cause.** A server of 0.4.0 ignores `BuildRequest.source_layout`, and asks the shard holders for whole replicas, which they lack. The master chose the same plan in every round.

**Fix.** File servers report `ServerStatus.supports_source_layout`, and `LayoutTargets` chooses only those for a change of code. With fewer than seven of them, the files of a shrunk cluster return to replicas, as in 0.4.0.

**Cost.** Those replicas take twice the space of the shards. Nothing was measured.

**Test.** `ShrunkClusterTest#changesNoCodeOnServersThatIgnoreSourceLayout`. Its case with two old servers fails without the fix.
