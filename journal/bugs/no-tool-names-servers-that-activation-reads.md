# No tool named the file servers for which a master's activation waited

**Found by** an independent model tester. With the three holders of a sealed metadata file down or paused, `check` timed out, and readiness, `node list` and the alerts named no server.

**Cause.** Only seals recorded their waits.

**Fix.** A master's failed read records a wait for the file's absent servers, and so does the creation of its first log. A process keeps reporting the waits of an activation for 10 s
after its term, unless a master is active, because a gap would reset the alert. Region servers record no failed read: the master's check names the servers of their files.

**Failed attempt.** With one table for both kinds of wait, the names vanished for 3 s in every 27 s. Each retry of the replay seals the sealed segment again, which ended the wait to read it.

**Cost.** An active master that cannot read a metadata file is not ready meanwhile.

**Tests.** `ActivationWaitTest`, with kills, pauses and a standby, and `AwaitedServersTest`.
