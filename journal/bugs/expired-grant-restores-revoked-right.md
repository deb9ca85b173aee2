# A grant that has timed out restores a revoked right

**Found by** an independent model tester, on real processes.

**How it showed.** A server paused with a `security grant` in its socket buffer. The operator repeated the grant elsewhere, and later revoked it. The server resumed, and stored the grant again.

**Cause.** The request had no strict timeout, so the server counted from when it read it. No handler looked at the deadline between its read and its write, so a pause there had the same effect, also for settings and rate limits.

**Fix.** The request has a strict timeout. Grants, revocations, settings, limits and finalizations write through a view of the coordination store that starts no write after the caller's deadline (`CallerDeadline`), and a declaration of loss checks it before its first write.
A write in flight fails once any later change has raised the record's version. A revocation that found no grant raised none, so it now rewrites the record too.

**Cost.** One more write for a rejected change of rights. Not measured.

**Remains.** The command line of 0.4.0 sends no strict timeout, so its grant can still wait in a paused server's socket buffer.

**Tests.** `ExpiredGrantTest` and `ExpiredChangeTest`.
