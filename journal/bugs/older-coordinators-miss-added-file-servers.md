# Older coordinators destroyed the state of file servers that they did not list

This remained of [the wait after a restart](older-coordinators-delete-current-files.md), as a model's reading of that fix showed. All file servers failed when the coordinators were copied, two new ones took the writes, and the copy was restored without those two.
The old rows were served, and files that the current directories needed were deleted.

**Cause.** The wait covers only servers that the copy lists. Servers could take writes although no listed server had any evidence of their registration.

**Fix.** That history can no longer arise. A server **joins** when it first registers in a cluster with files, or returns after a declaration of loss.
It takes no files until two *witnesses* in different failure domains, whose own joins are complete, have synced a catalog version that follows the join (`JoinWitnesses`).
By induction, every write after a copy leaves evidence in two domains that the copy lists, and a restart waits for one of them. That prevents the stale read too.
The witnesses also suffice if they are all servers that are not declared lost. Older coordinators can then run only on disks that the current ones have given up.
The server's record names an incomplete join, so a restart does not end it.

On real processes, the earlier build returned one of two rows under the copy, and no scan succeeded on the current directories. Now the put waits until two old servers return, the copy serves nothing, and both rows are read. Two new servers also joined a cluster of 0.4.0, and took writes.

| rejected by reasoning | reason |
| --- | --- |
| Keep the replicas that are deleted after a restart | No moment proves that no unlisted server exists. With a time limit the loss only moves, and without one a purge erases nothing after any power loss |
| Admit a server if the absent ones share one failure domain | A server that is added under the copy would then complete a quorum beside one old server |

**Failed attempts.** The first version only reported that the server accepts no files. The put in the new test succeeded, because logs fall back to servers that look full. The server now rejects the creation.
A read of the catalog after every first registration changed the schedule of every simulation, and six tests of the file service failed. It now replaces the read of a version that a new disk cannot compare.

**Cost.** Availability: while the earlier servers run in fewer than two domains, adding servers no longer resumes writes until the absent ones are declared lost.
A join takes three calls to the coordinators and two to each witness, usually of two to five. A start waits up to 500 ms for it. The time was not measured. Three optional fields are new.

## Three other ways past the wait

A model's reading listed them as leads.

| way | fix | test |
| --- | --- | --- |
| A paused or partitioned file server outlives the restore, and reports that the check has passed | That evidence expires after 4 s without a call or a disk epoch (`RestartCheckEvidence`) | `ClusterRestartCheckTest#waitsOnlyIfSurvivingServerWasIsolated` |
| A client outlives the restore, and has passed the check | While two servers are absent, each check also compares up to 8 of their last statuses with the catalog, in the same request | `CoordinatorRollbackTest#deletesNothingThroughClientThatOutlivesRestore` |
| Any status of a file server of 0.4.0 ended the wait | It does so only if no later release responds | `ClusterRestartCheckTest` |

A test of the first with a whole cluster and paused servers passed without the fix too, and was removed. None of the three was run on real processes.
The last has a cost during a rolling upgrade with undeclared dead servers in two domains: a new master or region server waits until a running one has sent a catalog version to an upgraded server.
Repeating the check after every outage of the coordinators was rejected: with two dead servers, each election would stop the cluster.

## What remains

These follow from reading the code, and were not run. Each needs a restore of the coordinators alone, which is outside the fault model.

- File servers of 0.4.0 join without witnesses, and a cluster of only those does not wait.
- A client and the old file servers outlive the restore together, cut off from all newer servers since the copy. Their state equals that after an outage of the coordinators.
- A first registration stalls from before the cluster's first file until after the copy, or a server keeps running under a declaration because it reaches no coordinator.

**Tests.** `CoordinatorRollbackTest#writesNothingToJoinedServersWithoutTwoWitnesses`, `#writesToJoinedServersOnceAbsentOnesAreDeclaredLost` and `#keepsWaitingForNewerFileServersAfterJoin`, and the mutants `join-*` and `restart-*`.
`#keepsRowsIfCopyLacksTheAbsentNewerFileServers` was the expected failure. It now adds real servers. Its earlier form, which removes their records from the copy, shows what remains: `#keepsRowsIfCopyLacksServersThatJoinedWithoutWitnesses`.
