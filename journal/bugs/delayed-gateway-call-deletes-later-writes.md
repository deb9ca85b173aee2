# A delayed `DropRowRange` deleted rows that were written after its repetition

Found by an independent model tester, with two gateways and Google's Java client.

**Symptom.** The link to one gateway was interrupted, and the call failed with `DEADLINE_EXCEEDED`. The caller repeated it at the other gateway, as the manual says, and wrote 10 rows.
When the link returned, the first call ran and deleted them, in 4 of 4 trials. `DeleteTable` dropped a recreated table in the same way. A pause of the gateway had that effect in 2 of 31 trials.

**Cause.** gRPC's timeout is relative, so the time in the network or in a socket does not count. The caller's RST_STREAM follows the request, and raced with the handler.

**Fix.** Before a change of a table, `BoundedCall` sends an HTTP/2 ping. TCP delivers an earlier reset before the response, so the call is cancelled before it starts.
A link that is slow throughout delays the response too, so the change also needs a remaining timeout above the round trip.

**Rejected.** The tester expected that only the gateway's own pauses could be detected. That would have left the network's delay, which was the reliable trigger.

**Cost.** One round trip per change of a table, whose timeout must therefore exceed two.

**Limits.** The ping shows that the caller waited when it was sent. A change that has started can still finish after the deadline, which the status table states.
Writes of rows get no ping, since it would double their latency. They remain calls with an unknown outcome that may apply later.

**Tests.** Four cases of `DelayedTableChangeTest` failed before the fix. The fifth checks that a delayed change still applies while its caller waits.
