# A flapping file server got healthy region servers drained and fenced

An independent model tester killed two of eight file servers, and paused a third for 1.8 s of every 2.1 s. The master made 32 and 229 drain moves in two runs of 100 s.
With one killed and two pausing, it fenced healthy servers 35 times in 130 s. No data was lost.

## Cause

It was a regression of the [detection of flapping partitions](server-keeps-regions-that-it-cannot-read.md). Each process probes at its own time, so their counts of file servers differed at random.
`FileServerPartitionDetector` added up the periods in which a server had the lower count.

## Fix

A server's count is compared with the lowest to which the others' counts have fallen in the last 60 s (`FileServerCountTracker`). A flapping file server lowers all of those, and a flapping partition only one.

A timer that resets was rejected without a trial: it misses a flapping partition, and a few failed probes in a row would still reach it.

## Cost and limits

For up to 60 s after the others have lost file servers, a server that misses no more than they did keeps its regions.
A file server whose pauses always hit the probes of one server, and never those of the others, still looks like a partition.

## Tests

Both cases of `FileServerPartitionTest.keepsRegionsWhileFileServersFlap` failed without the fix. `reassignsRegionsOfPartitionedServerWhileFileServerFlaps` covers a real partition at the same time.
Both modes of the tester's script passed, and a partitioned server was still drained while two file servers were down.

The test's first version did not show the bug, because simulated servers that start together probe together. It also paused two replicas of one log, whose server is then fenced once for its stalled log, as before.
