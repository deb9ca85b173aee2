# The audit log omitted denied requests

An independent model tester found no line for five denied administrative requests, and none for a failure in the gateway.

**Cause.** Both ports checked rights outside the code that logs, and the gateway never observed a call's status. The text of a request was also cut after 16 list elements or 1,000
characters, which could hide a dropped family or the table's name.

**Fix.** `ClientGuard` logs its denials. The gateway's `AuditInterceptor` runs before the check of rights, and logs each failure. `MessageAbbreviator` shortens each value by itself,
keeps 2,048 list elements, and the line says how many more there were.

**Cost.** A line can be longer.

**Test.** `SecureClusterTest.auditLogHasDeniedRequests` and `AuditLogTest` failed without the fix.

**A gap.** A second model tester found no line for a denied undrop, clone, snapshot drop or range delete, because those commands end at a denied lookup.
Denied lookups are now logged too, also those of reads. The same test failed without that.
