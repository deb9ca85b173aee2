# An undeclared outage left erasure-coded files without redundancy

A model's review of [the limits on repair during an outage](outage-of-two-servers-fills-the-other-disks.md) found this. On real processes, three of eight file servers were killed one after another. All eight 4 + 3 files stayed at five shards, although the disks were almost empty. A fourth loss would have left no redundancy.

**Cause.** No file returned to replicas before a declaration, however few losses it still survived.

**Fix.** A file that survives only one more loss, and has no narrower code, returns to replicas on targets that keep a quarter free. One that survives none takes the same space as after a declaration.
The count is the usable domains less the data shards, so a server that only restarts changes no layout.

Two smaller defects were fixed with it:

- The test of the free quarter asserted only a fifth, and now asserts the quarter. The rule took its capacity from a current status and an older inventory, and now takes both terms from the inventory.
- A change of code needs all of its targets. While one kept failing, repair rebuilt no shard in an unused domain either. It now does after three failures. This was shown only in simulation.

**What remains.** Files that survive another loss stay under-replicated if their new layout would leave a disk less than a quarter free. Without that limit, repair filled the disks and blocked writes.

**Cost.** A long outage of three of eight servers now rewrites files to replicas, and codes them again afterwards. An outage that leaves files without redundancy can fill the disks up to four times `file-server.reserved-space`.

**Tests.** `ShrunkClusterTest#restoresRedundancyOfEndangeredFilesWithoutDeclaration`, `#keepsQuarterFreeForFilesThatSurviveOneMoreLoss` and `#rebuildsShardWhileChangeOfCodeKeepsFailing`. `#repairsAllFilesOnFullerDisksWithoutDeclaration` is the expected failure.
