# `check` misses a lost quorum if the coordinators still run

Found by an independent model tester. Open.

- Symptom: The disks of two coordinators returned EIO. `check` timed out without a report, and the console said Degraded.
- Cause, from reading the code: `Liveness.hasCoordinatorMajority` counts the coordinators that respond, even if none is ready.
- Candidate fix, not yet tried: report a lost quorum if no coordinator is ready.
- Test, tagged `expected-failure`: `NodeWaitsTest.reportsLostQuorumOfRunningCoordinators`.
