# The scrubber verified the page cache instead of the disk

An independent model tester suspected this from the code: `LocalDisk` served every read of up to 128 KiB through the page cache. A small file, or the end of a large one, could
stay cached while its disk blocks decayed. It was not shown on a real disk.

**Fix.** All bulk reads, which include the scrubber's, use direct I/O.

**Cost.** Small reads for repair and for the recovery of a replica's length now reach the disk too.

**Test.** `ScrubberCacheTest`, whose disk has an intact cached copy of a corrupt replica, failed before the fix.
