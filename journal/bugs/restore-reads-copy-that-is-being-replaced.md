# A restore reports a copy that is being replaced as missing

**Found by** an independent model tester, on real processes.

**How it showed.** A restore listed the location between a backup's upload of a new copy and its deletion of the old one. It chose the old one, and reported an intact backup as corrupt.

**Cause.** [The earlier fix](replaced-copies-fail-running-restore.md) repeated an attempt only if a copy had appeared, and this listing already had both.

**Fix.** The attempt is repeated after any change of the copies of a file that still has one.

**Cost.** None.

**Test.** `SharedLocationTest#restoreContinuesAfterDeletionOfCopyThatItsListingPreferred`.
