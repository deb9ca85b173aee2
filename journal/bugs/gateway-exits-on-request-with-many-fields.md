# One request with millions of entries killed the gateway, also from a client with no right

Independent model testers sent one `MutateRows` of 2,000,000 small entries, below the limit of 64 MiB. The gateway exited with an `OutOfMemoryError`.

**Cause.** It parsed a request before it counted the entries or checked any right. A field of two bytes becomes an object of dozens.

**Fix.** A client without rights is denied when its call starts, and an administrative change still gets its audit line. Each method has a size limit, which is
checked while the request arrives and while it is decompressed. `FieldCounter`, which the native protocol shares, then rejects more than 2,000,000 fields.
Project and instance names are bounded too, because `ListTables` repeats them for each table.

**Cost.** One more copy of each request, and one more pass over it. Neither was measured. A row set is limited to about 2,000,000 keys.

**What remains.** A client with a right on any table can have a bounded request for another table parsed before it is denied.

**Tests.** `GatewayMemoryTest.rejectsTooManyFieldsBeforeParsing` and `SecureClusterTest.auditLogHasDeniedRequests` failed without the fix.
