# Interleaved uploads exhaust the gateway's direct memory

**Found by** a rerun of the testers' script for [the write backlog](gateway-write-backlog-exhausts-memory.md), which had counted as fixed. Ten loaders each kept five batches of 20 MB outstanding on one connection.

**How it showed.** In two of four runs, the gateway logged `OutOfMemoryError` at its 755 MiB of direct memory, and reset connections. Calls failed with `INTERNAL`. The pool for those requests has 128 MiB. One run of 0.4.0, which has the same code, passed.

**Cause.** gRPC retains each DATA frame until its message is complete. A frame is a slice of a read buffer, which also holds the frames of the connection's other streams. Those were mostly rejected uploads, so nothing counted their bytes, and one admitted upload retained them all.

**Fix.** `DataFrameCopier` hands gRPC a copy of each frame. The native RPC layer already copies into a buffer per message.

**Wrong guess.** The first test sent 2,000 frames of 16 bytes, and passed without the fix: with such frames, the allocator's usage was 0 at the end. It now sends frames of 1 KiB.

**Result.** The JVM's native memory tracking showed peaks of 754 and 584 MiB without the fix, and of 154 and 172 MiB with it, in alternate runs on busy CPUs.

**Cost.** One more copy of each request. The runs applied 1,200 and 1,300 rows without the fix, and 1,200 and 1,400 with it. Small requests were not measured.

**Test.** `BoundedCallTest#retainsNoOtherFramesWithPartOfRequest`, with the mutant `request-frame-copy`: 60 KiB of a request retained 7.6 MB.
