# `check` misses a lost quorum if the coordinators still run

**Found by** an independent model tester. The disks of two coordinators returned EIO. `check` timed out without a report, and the console said Degraded.

**Cause.** `Liveness.hasCoordinatorMajority` counted the coordinators that respond, even if none was ready. `DiskGuard` only logged the disk error.

**Fix.** If no coordinator is ready, the server asks each whether it serves, because one with an expired certificate serves while it is unready.
If none does, the report has each coordinator's reason, which includes the error of its last step.

**Cost.** A `check` or console refresh during an election of the coordinators' leader can report the missing quorum.

**Tests.** `NodeWaitsTest#reportsLostQuorumOfRunningCoordinators`, `NodeServicesTest#checkReportsLostQuorumOfRunningCoordinators` and `CoordinatorDiskFaultTest#namesDiskErrorInUnreadyReason`. The tester's script passes.

## A check outlasted its timeout

**Found by** the same tester: `check --timeout 15s` once ran for over 90 s, with one failed and one hung coordinator disk. A simulation showed the cause below. That run itself was not reproduced.

**Cause.** The check retries its reads of the coordination store until the term ends, and a master without a standby does not resign. It still responded to probes, each of which extended the client's deadline, up to `adminTimeout`.

**Fix.** `CheckScheduler` reports the outage once the master has not read its record for 8 s.

**Rejected.** `--timeout` as a limit on the whole check, because a healthy check of a large cluster may take longer.

**Test.** `NodeServicesTest#checkEndsIfOnlyMasterReachesNoCoordinationStore`.
