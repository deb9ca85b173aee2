# A coordinator that was declared lost and moved was listed as down

An independent model tester moved a coordinator to a new address and name by the manual's steps. The old name was then listed as down, and the console stayed degraded.

**Cause.** Only the other members stored the declaration, by the member's position, so the new process replaced it. The registry of nodes still had the old name.

**Fix.** `LossDeclarer` also marks the registry, and repeats that in the background until there is a quorum.

**What remains.** If that server stops before a quorum forms, the old name is listed after the move. Another `node declare-lost` removes it.

**Test.** Both cases of `LostCoordinatorTest` failed without the fix.
