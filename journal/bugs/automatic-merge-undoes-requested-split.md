# An automatic merge removes a boundary just after a split has succeeded at it

An independent model tester requested splits at existing boundaries while automatic merges ran. 5 of 268 successful splits were gone 3 s later.

Only the master's planner checked the protection of a boundary. A split that arrived during the merge's move kept both region ids, so the merge proceeded.

An automatic merge now carries the boundary that the planner saw. `Merger` compares it with the record while no other commit is in flight, and rolls back if they differ. A later split waits for the merge, and splits the merged region.

The cost: one field in the master's request, and possibly a needless move.

Test: `AutomaticMergeTest.keepsBoundaryThatIsRequestedAfterItsMergeWasPlanned`, which failed before the fix.
