# After a pause, the next master waits for file servers that were already down

An independent model tester found it. The [expiry of the restart check's evidence](older-coordinators-miss-added-file-servers.md#three-other-ways-past-the-wait) caused it.
Two of five file servers were down, and all processes paused for 6 s. The cluster served again, but after a later crash of the master, no master became active.

## Cause

The pause expired every file server's evidence. Only a new segment, a seal or a deletion renewed it, and an idle cluster has none.

## Fix

At each poll, a client that has passed the check renews the evidence if two servers are absent and no other has any. It makes the same checks as for a new segment, so a client that has outlived a restore is still refused.

## Cost

In that state, each client advances the versions of up to 8 servers once a second, until it sees one with evidence. It was not measured.

## Test

`ClusterRestartCheckTest#passesAfterPauseThatIdleClientHasSurvived`
