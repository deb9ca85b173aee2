# One oversized administrative request killed both masters

An independent model tester sent a snapshot name of 120 MB, and a creation with 40 million split keys from a client with only `read`. The active master ran out of heap,
and the client's retry did the same to the standby.

**Cause.** Administrative methods had only the transport's limit of 160 MiB. They were parsed before the right was checked, and the audit log formatted the whole request before it truncated the text.

**Fix.** Every method that a client may call uses `FieldLimitCodec`, which now also has a limit in bytes: 2 MiB, 16 MiB for a creation, and 18 MiB for a batch of a
restore. It counts the elements of packed fields, which it took for one field. The audit log shortens a request before it formats it.

**Cost.** A request above 500,000 bytes is read twice.

**Test.** The four tests of `RequestLimitTest` failed without the fix. One of them visits every administrative method, so a new one cannot lack a limit.
