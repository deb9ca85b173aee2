# With a change stream, a crashed server's regions stayed offline on full disks

An independent model tester filled small disks through a table with a change stream, and killed its server. 245 MB of rows needed 490 MB of files, and 395 MB were free, so every spill failed.

**Cause.** Writes are admitted while the memtables fit the space for spills. A memtable shares one copy between a row and its change, but a spill writes a store file and a change file.

**Fix.** The engine counts shared bytes twice as unflushed, which every user of that count inherits. The check of a large entry counts its change too.

**Cost.** On nearly full disks, such a table flushes and rejects writes earlier.

**Test.** `UnflushedBytesTest`.
