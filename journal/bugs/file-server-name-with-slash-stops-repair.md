# A file server whose name had a slash ended repair and `check` permanently

Two independent model testers started a server with a name such as `host-4/sdb`. From then on, every inventory failed with `unsupported formatVersion=0`.

**Cause.** The name became part of a ZooKeeper path, whose empty parent was then listed as a server.

**Fix.** A file server rejects such a name before it registers. Discovery skips an empty record, so a cluster that has one recovers, and a server may still take the parent's name.
Escaping the name was rejected, because existing names can contain any escape sequence.

**Cost.** A server that has such a name needs another one. It was never listed, so it has no replica.

**Tests.** `ServerIdentityTest.rejectsNameWithSlash` and `repairsFilesAfterEarlierReleaseHasRegisteredNameWithSlash` failed before the fix.
