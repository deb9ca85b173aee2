# A drain moved a serving region to a target that could not read its files

An independent model tester let one region server reach two of five file servers, and the other region servers only the other three. The two groups of file servers did not reach each other.
The first server served for 12 s, and was then [drained](server-keeps-regions-that-it-cannot-read.md). Every get failed until the links were repaired.

## Cause

A move flushes to the file servers that its source reaches. The drain chose its targets by their counts of file servers, and did not compare the names.

## Fix

`FileServerPartitionDetector.canReadFilesOf` selects the targets. A target qualifies if it misses no file server that the source reaches.
It also qualifies if it misses at most two, and those cannot hold all replicas of the source's flush, which has at most one per failure domain.
File servers that a starting target has not reported count as missed. A stopping server still uses every target, since it loses its regions in any case.

At first, file servers that were down counted toward those two. A second tester showed that regression: with two down and one failed link, a source kept a region that it could not read.
File servers that the source, the target and the master all miss no longer count, since repair replaces their replicas.
A third tester showed that it cannot if the master misses the last replica too, so they still count then.

The first condition alone was rejected without a trial: a source would keep regions that it cannot read, although its targets reach a replica of every file.

## Cost and limits

Without a qualified target, the source keeps its regions, and reads of files that it cannot reach keep failing.
That includes a flushed region whose files only the targets reach, which moved before this fix, as the second tester showed. The fix stays, because it fails no read that worked.
Only the replicas of each region's files distinguish the two cases, and no such rule was tried. `drainsFlushedRegionToRackOfItsFiles` is the expected failure.
The rule does not read the files' records. A target that misses two file servers can still get a file that has only two replicas for another reason, such as a full disk.
Moves by an operator, by the balancer or for a merge are not checked.

## Tests

Both cases of `RackPartitionTest.defersDrainUntilTargetReachesFlushedFiles` failed without the fix. `drainsToTargetsThatReachOneOfThreeReplicas` covers the second condition.
`drainsToTargetsThatAlsoMissStoppedFileServers` and `defersDrainIfOnlySourceMayReachLastReplica` failed with the two regressions.
