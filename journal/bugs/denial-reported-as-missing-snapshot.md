# A denied undrop, clone or snapshot drop said that the snapshot did not exist

An independent model tester saw "does not exist" and "may have been purged" where the client only lacked `admin`. An operator could conclude that the data was gone.

**Cause.** The client looks a snapshot up in the list of snapshots, from which the server omits those of other tables.

**Fix.** The request names the snapshot or table that the client looks for, and the server denies it instead of omitting that. The error does not name a hidden snapshot's table.

**What remains.** The client of 0.2.0 names nothing, and gets the old message.

**Test.** `SecureClusterTest.snapshotsRequireAdminRightOnTheirTables` got "snapshot 'secret' does not exist" without the fix.
