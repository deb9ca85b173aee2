# A verified backup with a boundary of 4,097 bytes did not restore

Two independent model testers found that `backup create` and `verify` succeeded, and `restore` failed with "the split key has 4097 bytes".
One used keys of the maximum length. The other caused a split by load at the padded bound of a reverse scan.

**Cause.** `RestoreRules.checkRanges` applied the limit of a requested split key to every boundary. An automatic split can choose a key's successor, or a scan's bound.

**Fix.** A restore does not check the length of a boundary. Shortening new boundaries would have left existing backups unrestorable, and a limit of 4,097 would
again be a rule that only the restore has.

**Cost.** None.

**Test.** `BackupTest.restoresBoundariesThatAreLongerThanAnyKey` failed with that message without the fix.
