# A fenced server definitely denied a right that had been granted

**Found by** a model, which had noted it as a trap of the [design](../decisions/rights-in-the-servers.md).

**How it showed.** On real processes with a refresh interval of 60 s, a region server was paused during a `grant`, and resumed with the client's put in its socket buffer. A client that had had no right got `PERMISSION_DENIED`. One that had had `read` succeeded, in the one run of that form.

**Cause.** A grant does not wait for a fenced server, and such a server doubted its rights only once its periodic read was overdue.

**Fix.** A server sends a definite denial only after a read of the rights that started after the request. If that read fails or shows a change, the error is retryable.

**Cost.** A denial waits for a read from the coordinators, which concurrent denials share. Above 10,000 waiting denials, the error is retryable. Not measured.

**Test.** `AccessControlTest#denialIsRetryableIfGrantPrecedesPeriodicRead`.
