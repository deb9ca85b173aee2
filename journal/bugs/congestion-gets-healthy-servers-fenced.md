# Congested file servers get healthy region servers fenced

An independent model tester limited the inbound link of every file server to 4 Mbit/s, and wrote rows of 500 kB. Region servers were fenced 12 times in about 165 s.
Almost all requests failed before the first fence too. Nothing was fenced at 16 Mbit/s.

## Cause

`FailureDetector` fences a stalled log while most other logs progress, and an idle log counts as progressing. `SharedDiskStallDetector` recognizes only slow disks.

## Status

Open, and no fix was tried. Ignoring idle logs would leave the only loaded server with its regions when its own link fails.
`CongestedFileServerTest.keepsOwnerWhileOtherLogsAreIdle` is expected to fail.

Later, the [health policy](../decisions/health-policy.md) made the master's own append the evidence, and that test passes.
