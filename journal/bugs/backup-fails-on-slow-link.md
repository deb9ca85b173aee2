# Backup and restore fail on a healthy link of 8 Mbit/s

**Found by** an independent model tester, with 8 files of 10 MB and default options: "no response within 25000 ms".

**Cause.** 32 chunks of 1 MiB were in flight whatever the link's rate, and a call's timeout included its wait behind the others.

**Fix.** [Progress extends the timeout](long-transfer-never-completes.md). That is not enough for a restore, whose server abandons a file after 20 s without a chunk.
So `BackupChunkSizer` starts with chunks of 32 KiB, doubles them while a call takes under 1 s, and shrinks them when it takes over 2 s.
The tester's backup then took 90 s and the restore 93 s, at the link's rate.

**Cost.** Five round trips until chunks have their full length. Chunks do not grow on a link whose round trip takes over 1 s.

**Remaining.** If a fast link suddenly becomes slow, a restore may send the files in progress again.

**Test.** `BackupSlowLinkTest`.
