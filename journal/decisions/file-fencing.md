# Fencing, sealing and repair of files

## Problem

A fence must survive restarts, deletions and lost disks. Recovery must take a few round trips, and must not
shorten a log. Two repairers may run at once.

## Decisions

- **No fence is stored.** Only a create that names the server's present incarnation makes a replica writable,
  so a restart fences everything. A stored fence would cost a sync and vanish with the disk.
- **A fence does not wait for the disk.** A commit is acknowledged only if the replica is still writable after
  its sync, so the length in memory covers every acknowledgement.
- **Tombstones expire.** A create carries a disk generation from before its file entered the catalog. A server
  refuses creates that are older than its oldest tombstone, which bounds the set with no clock.
- **An old disk is judged for each file.** The server's record keeps the first incarnation on the present
  disk, and the server vouches only for files created since. A flag "not current until repaired" would need a
  protocol to clear it. Sealed replicas need no judgement: they are immutable and checksummed.
- **A disk that is behind takes a new id first.** Otherwise raising its generation, and then failing to publish,
  would make it look current.
- **Three answers do not always suffice.** If two of the three disks are empty or old, the third may lack an
  acknowledged append. That is outside the fault model, so recovery refuses and names the servers.
- **A writer's own process seals at the acknowledged length**, with no replica. A log can therefore leave a
  segment whose servers are down. Since recovery does not fence a sealed file, a writer sends no barrier
  once it has begun to seal.
- **File ids are random 63-bit numbers**, and the catalog refuses one that is in use. A counter would have 600
  servers contend for one record at a cold start. Drawing a deleted id again is harmful only while something still names it.
- **Repair lists a server before it copies**, and unlists one only at the version at which three others
  confirmed. A server removes an unlisted replica itself, after its own read of the catalog, in turn with copies of that file.
- **Clients probe five servers a second** and list them every five seconds. Reading each server's record, which
  changes every two seconds, would cost clients times servers reads.

## Failures

- A search over seeds found a record left with four servers: a repairer added one, failed, and kept its cached
  record with three. It now caches the extended record before the write. 4,000 seeds passed afterwards.
- The first survey compared the catalog with all inventories on the master's event loop. It now lists bucket by
  bucket and compares in the background. It still holds every record in memory, and has not been run at a million files.

## Each rule has a test that fails without it

One rule was removed at a time. The last row survived until its test was added.

| removed | a test that failed |
| --- | --- |
| Sync of a commit | `sealsAtOnceOnAllThreeReplicasAfterPowerLoss` |
| Sync of the directory | `keepsEveryAcknowledgedAppend` |
| Sync after a scan | `syncsWhatKilledProcessLeftUnsyncedBeforeReportingIt` |
| Sync of the disk's identity | `sealsAtOnceOnAllThreeReplicasAfterPowerLoss` |
| Incarnation check | `keepsFenceAcrossLossOfTheDisk` |
| Refusal of a late create | `rejectsLateCreateOfFileThatWasFencedWhileUnknown` |
| The fence | `rejectsWriterOfFencedFile` |
| Fence check after the sync | `withholdsAcknowledgementOfCommitThatFenceOvertook` |
| Fence check in a barrier | `failsDeposedWritersAppendsAndBarriers` |
| Quorum of appends; of barriers | `completesNeitherAppendNorBarrierOnOneReplica` |
| No barrier after a seal | `rejectsBarrierOfSealedFileWhoseReplicasMissedTheSeal` |
| Two witnesses | `neverShortensLogWhenOnlyReachableCopyFailsItsChecksum` |
| A restarted replica waits for the third | `waitsForThirdReplicaWhenRestartedOneMayHaveLostItsTail` |
| An empty or old disk does not vouch | `neverLetsEmptyDiskConfirmLength` |
| Generation check | `neverLetsOldDiskConfirmLengthEvenAfterAnotherRestart` |
| New id for a disk that is behind | `neverLetsOldDiskConfirmLengthAfterFailedRegistration` |
| Corruption is not a torn tail | `neverTakesChecksumErrorForEndOfLog` |
| Copy of the prefix | `sealsAtOnceOnTwoReplicasThatHaveNotRestartedAndCopiesThePrefix` |
| Catalog read before an unlisted replica is removed | `keepsReplicaThatStaleInventoryCallsUnlisted` |
| Three confirmations before unlisting | `keepsDeadServerListedWhileNoOtherCanReplaceIt` |
