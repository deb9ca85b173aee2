# A restore accepted formats that its cluster had not enabled

**Found by** a model that read the manual's warning about restores into older releases.

**How it showed.** Release 0.3.0 restored a backup of level 3, and then called its files corrupt. It did not show between 0.4.0 and 0.4.0-rc1, whose store files are equal. Any later format would have brought it back.

**Cause.** A restore copies files and region records as they are, and the manifest did not say which level they need.

**Fix.** The manifest has the source's level, and the master rejects a restore above its own. Above level 4 the manifest has version 2, which 0.4.0 and earlier releases reject.
A master of 0.4.0 ignores the new field, so the client also compares the level with the one in the master's response.

**Cost.** The level is the source's, although the table may use none of its formats. A client of 0.4.0 cannot use a directory that has a manifest of version 2.

**Remains.** A manifest that 0.4.0 or its client has written records no level.

**Test.** `BackupTest#restoreRejectsBackupOfHigherFeatureLevel`.
