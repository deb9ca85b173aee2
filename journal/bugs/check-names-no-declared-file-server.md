# After two file servers were declared lost, `check` named neither

An independent model tester killed two of three file servers with the master, and declared both lost. `check` then only timed out, and the master's readiness named no server, although the return of either disk restored all rows.

**Cause.** A seal that had no absent server left to wait for listed only the servers that responded on other disks. Declared servers were in neither set.

**Fix.** It also lists the servers that count as lost. They are reported as awaited disks, because the report of an absent server would advise the declaration again, and would keep an active master unready.

**Cost.** None.

**Tests.** `AbsentReplicaTest.sealsNothingAfterTwoDeclarationsUntilOneServerReturns` and `sealsNothingIfDeclaredDiskIsTheSecondLostOneUntilItReturns` now assert the names, and failed without the fix. The tester's script passes.
