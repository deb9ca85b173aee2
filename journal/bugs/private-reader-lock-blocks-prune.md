# A reader's lock file with mode 0600 blocks `prune`

**Found by** an independent model tester, on real processes.

**How it showed.** Root interrupted a `verify` under umask 077. Every `prune` of the directory's owner then failed with `AccessDeniedException`.

**Cause.** [The earlier fix](reader-lock-of-other-user-blocks-prune.md) opens the file for reading, but the reader created it with its own umask.

**Fix.** The reader makes its empty lock file readable by all users before it locks it.

**Cost.** None.

**Test.** `BackupTest#makesLockOfReaderReadableByAllUsers`.
