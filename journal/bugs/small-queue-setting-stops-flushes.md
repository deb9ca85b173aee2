# A small file-server.max-queued-size stopped flushes

An independent model tester set it to 1 MiB, which its range allowed. A flush of 40 MB then failed at every attempt on idle disks, in 4 of 5 runs.

**Cause.** A file server rejects a store file's append above half of the setting. A writer sends 4 MiB without waiting, and drops a replica at its first rejection.

**Fix.** The limit is at least 64 MiB, wherever the value comes from. Rejecting a smaller value would have kept a server with such a configuration file from starting after the upgrade.

**Cost.** The setting no longer lowers a file server's queue below 64 MiB.

**Test.** `StoreFilePacingTest.completesLargeFileUnderSmallestQueueSetting`.
