# With a change stream, the metadata grew with the square of the splits

An independent model tester wrote ascending keys to a table with a change stream. At 1,460 regions and 350 MB of rows, the metadata had 668 MB, and the master rejected every split.

**Cause.** A change file's reference had no row keys, so both daughters of a split kept all of them, and shared files were never concatenated.

**Fix.** A reference has bounds on its row keys, cut to 256 bytes, and a daughter keeps only the files that overlap it.
Bounds do not help if each flush also has a row behind the ascending ones, or if keys differ only after 256 bytes. So a region with over 64 shared files copies its own changes out of them.

**Cost.** Two keys per reference. A region with many shared files reads them once, at up to 64 MiB a second per shard.

**Remains.** The files of 0.4.0 have no bounds, and stay until they expire. Rewriting them would read thousands of files for each region.

**Tests.** `ChangeStreamTest.passesChangeFilesOnlyToDaughtersThatHaveTheirRows` and `rewritesManySharedFilesWithoutLosingOrRepeatingChanges`.
