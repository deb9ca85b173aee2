# An independent test of rights, restarts and live settings

A model tester that had not written these features followed the manual on local TLS clusters of 11 and 13 processes, with 4 shared CPUs.

## Found and fixed

| trigger | result | cause | fix | test |
| --- | --- | --- | --- | --- |
| The active master is paused, `revoke` returns, and the revoked client calls that master | It changed a setting, and `FinalizeUpgrade` succeeded, in 2 of 2 runs. A paused region server denied both | Every method of an active master counted as fenced, but these write to the coordinators | Only the methods that the term handles count | `SecureClusterTest.revocationAppliesToSettingsAtPausedMaster` |
| The standby and one coordinator are paused during `revoke` | The standby served `ListNodes` and ran `DeclareNodeLost` for the revoked client, for 2 of 3 coordinators, although a quorum existed | A read of the rights that took over 300 ms counted as a missing quorum | After a third of that timeout, the process also reads the coordinators' copies. A declaration requires one of the two sources | `AccessControlTest.policyCopiesShowRevocationToStalledSession`, and the next two |
| `settings set server.log-level=error` | The master logged no `table flush` | The audit log inherited the level | It has its own | `LiveSettingsTest.logLevelDoesNotApplyToAuditLog` |
| The balancer is disabled while a server is slow (in the simulation) | A minute after it had recovered, it got no region of a dead server | Only the balancer updates weights | A disabled balancer resets them | `BalancerTest.formerlySlowServerTakesRegionsWhileBalancerIsDisabled` |

The first two runs sent their calls with the RPC library, because the Java client prefers a responsive server.

## Limits that stay

| limit | reason |
| --- | --- |
| Without a master, `revoke` reports an unknown outcome | Only a master can fence a server that does not respond, so success would be a false claim |
| A process that reaches no majority of the coordinators serves metrics, the console and `node list` under its last grants | It cannot distinguish its own partition from their outage, in which the table calls continue and monitoring matters most. None of these calls changes anything |
| An open `ReadRows` delivers the pages that were read before a revocation | The client could equally have them in its socket buffer |
| Open connections outlive the removal of their authority | Confirmed natively and through the gateway. Closing them needs a hook in each of four servers, ZooKeeper included. A rolling restart covers all |

A coordinator with an empty disk has no copy of the rights. It counts towards the majority for a declaration, because otherwise the usual
case, one empty member that waits for an absent one, would need a server credential.

## What held

- Five clients with different rights made 5,271 concurrent calls through one gateway. Each got only the outcomes and table lists of its own rights.
- Twelve kinds of gateway call gave `NOT_FOUND` on a missing table. `MutateRow` of 70 and 200 MiB gave `INVALID_ARGUMENT` to a gRPC stub. A gateway of 0.3.0 served no scan.
- A client with `read` and `write` on all tables was denied `clock`, `upgrade`, `settings`, `node` calls and the list of backup jobs.
- `cluster restart --rolling` took 138 s. None of 2,326 sequential writes failed, and the slowest took 832 ms. None failed during a replacement of the authorities.
- Renewing an expired client or server certificate restored service without a restart.
- After an upgrade from 0.3.0, `upgrade finalize` failed while a coordinator was down. It succeeded although the server that had logged its request was killed.
- `node check-stop` refused to stop a second coordinator, master, region server or file server. Twelve invalid settings were refused with their cause.
- `region.split-load`, `region.load-split-max-region-count` and the log level took effect.

## Not tried

Network partitions, a saturated gateway, over 10,000 pairs of caller and table, and a return to a copy after a finalization.
The other live settings were only checked by reading each use.
