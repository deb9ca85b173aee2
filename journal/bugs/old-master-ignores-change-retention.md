# `--change-retention` succeeded on an old cluster, and enabled no stream

An independent model tester ran `table create` and `table alter` with that option against servers of 0.3.0. Both exited with 0.

**Cause.** An old master ignores the unknown field, and the client did not look at the schema that it returns.

**Fix.** The client fails if it requested a stream and the returned schema has none. The message says that the rest of the request was applied, so the failure is an `OutcomeUnknownException`: every other class promises no effect.
A check before the request was rejected, because the call that tells a master's release needs `admin` on all tables.

**Cost.** None beyond a comparison.

**Test.** `AdminTest.failsIfOldMasterIgnoresChangeRetention` failed while the check of an alteration was missing.
Against real servers of 0.3.0, both commands now exit with 1, and other alterations succeed.
