# A second `declare-lost` gave up the only copy of the coordinators' records

**Found by** a model's reading of the code. One of three coordinators was declared lost and started on an empty directory. Before it had copied the data, the declaration of a second one succeeded.
That one had the only copy of the latest records, and a declared disk is never used again.

**Cause.** The check for a remaining majority counted a declared member as soon as it responded, although it had no data yet.

**Fix.** A member counts as lost until a quorum has admitted it again. The error names the way out of a real double loss: start the second member with an empty directory.
On real processes the declaration was refused, and that way out ended with all 20,000 rows.

**Cost.** That way out needs a process at the second member's address. The refusal also applies if the third member happens to have every record.

**Unchanged.** A first declaration still succeeds while another member's disk is empty or old. It is the documented way to continue from the last intact disk.

**Wrong guess.** Two declarations of file servers lose nothing. A seal counts both disks as lost and is refused, repair keeps them listed, and the return of one restores the file.

**Tests.** `AbsentMemberTest.rejectsSecondDeclarationUntilFirstMemberHasCopiedData` failed before the fix. `continuesFromLastDiskOnceSecondLostMemberStartsEmpty` covers the way out.
`AbsentReplicaTest.sealsNothingAfterTwoDeclarationsUntilOneServerReturns` and `keepsOnlyCopiesListedAfterTwoDeclarations` needed no change of the product.
