# A table id repeats after a return to a copy of the directories

An independent model tester suspected it, and the simulator showed it. A table is created while its cluster starts, and another one likewise after a return to an earlier copy of the directories.
Both get the same id, so an idle client of the first could read and overwrite the second.
On real processes, the tester's script showed no wrong answer. In another run, the two ids derived from the same stored time, and differed by 0.13 s.

## Cause

The id was the cluster time or the last id plus 1. Before the hosts confirm the time, both derive from the stored state, which the copy repeats.

## Fix

Unless the id is a confirmed time, it adds 24 bits of the random request id. Two such ids collide with a probability of at most 1 in 16 million.
Waiting for the confirmation would stop every creation, clone and undrop without a majority of the hosts.

## Test

`DirectoryRollbackTest.tableIdAssignedBeforeTimeConfirmationDoesNotRepeatAfterRollback` failed before the fix.
