# Concurrent loads ended a region server with many shards

An independent model tester sent 16 loads of 47 MB to a server with 16 shards, which exited with `OutOfMemoryError`.

**Cause.** Each shard had a part of the 64 MiB for load files, but admitted one file of any size. This repeats [large rows on many shards](large-rows-on-many-shards.md).

**Fix.** All shards take the bytes from one semaphore, and reject what does not fit. A load ran at an eighth of its shard's compaction rate, so it would have held those bytes for two minutes. It now runs at that rate, or at a quarter of the server's if that is higher.

**Cost.** Large files wait for each other. In the tester's script, on four busy CPUs, the server kept running, and 9 of the 16 loads ended within their 40 s. The others could be repeated.

**Test.** `LargeRowMemoryTest.boundsTheLoadFilesOfAllShards`.
