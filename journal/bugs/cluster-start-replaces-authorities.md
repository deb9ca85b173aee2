# A start replaced the authorities of an existing cluster

An independent model tester moved the authorities' keys to a backup, as the manual allows, and ran `cluster start`. It created new authorities, and replaced the admin's credential with one that no server accepted.

**Cause.** The absence of the server authority's file was taken for a new cluster. `security init` had the same mistake.

**Fix.** `cluster start` needs authorities only if the server credential is missing, and no command creates them in a directory that has credentials.

**Cost.** None.

**Test.** `LocalCredentialsTest` and `TlsTransportTest.createsNoAuthoritiesBesideCredentialsOfMovedOnes` failed without the fix.
