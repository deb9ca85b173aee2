# The steps for reverting an upgrade omitted the journal directories

An independent model tester followed the changelog on a cluster of 0.2.0 with `file-server.journal-directory`: it copied the data directories, upgraded, and put the copies back. Its table no longer existed.

**Cause.** Log segments can be only in the journal, which the upgraded cluster had changed. 0.2.0 takes a later journal beside an earlier data directory as current.

**Fix.** The changelog and the manual name the journal directories wherever they describe a copy of a cluster. The process that starts after the return is the released one, so no check can be added to it.

**Test.** The tester's script copies what the changelog names, and now counts 1,000 of 1,000 rows. It needs a build of 0.2.0, and is not in the suite.
