# The audit log omitted `node check-stop` and some denied commands

An independent model tester found no line for a denied `clock confirm` or `replication drop`, and none for any `node check-stop`, which reserves a stop.

**Cause.** `ClientGuard` logged denials only for a list of methods, and those commands end at a first read that the list lacked. [The earlier fix](audit-log-omits-denials.md) had extended that list once already. The handler of `check-stop` had no logging.

**Fix.** Every denial is logged, except for the methods that carry rows or files, and a replica's periodic report. A new method is thus logged by default. `check-stop` logs each request.

**Cost.** More lines: one for each poll of `check-stop --wait`, and up to two for each denied listing.

**Test.** `SecureClusterTest.auditLogHasDeniedRequests` has the new cases. The tester's script found no line for four commands on 0.4.0, and lines for all with the fix.
