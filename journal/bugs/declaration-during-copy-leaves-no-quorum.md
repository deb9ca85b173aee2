# A declaration during another coordinator's copy left no quorum

**Found by** an independent model tester. One of three coordinators started on an empty directory, and a second died before the first had received its snapshot.
`node declare-lost` of the second succeeded, and no quorum formed again, even after a restart of all three. No record was lost, and erasing the first once more ended the wait.

**Cause.** A coordinator without data votes only if a declaration has left too few others with data. It checked that only before it renewed its disk.
Afterwards it waited for a leader to copy from, also across restarts.

**Fix.** It repeats the check for as long as it has stored neither a snapshot nor a transaction. It then stops ZooKeeper, tests for data again, and takes the path of an empty disk.
That also covers a crash between the steps of a renewal. The remains of an interrupted copy no longer replace `zookeeper.old`.

**Safety.** A member without stored data has acknowledged nothing, and ZooKeeper counts no promise of it. As an empty voter it supports only a leader that has all that the remaining coordinators have logged.

**Rejected.** Refusing the declaration until the copy has ended would leave no way out if the second disk is lost. It would also protect nothing:
the copy begins only after the two others have served equal trees, so the third has the records.

**Cost.** None is known.

**Tests.** `AbsentMemberTest#continuesAfterDeclarationDuringCopyToEmptyDisk` and `keepsRetiredDataAfterDeclarationDuringCopyToLostMember` failed without the fix.
The tester's script reads all 2,000 rows, with and without a declaration of the first coordinator.
