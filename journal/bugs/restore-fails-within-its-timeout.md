# A restore failed in an outage that was shorter than its timeout

An independent model tester found two cases.

| case | cause | fix |
| --- | --- | --- |
| The second of two short outages during one file failed the restore at once | The timeout counted from the file's first failure | `TransferRetryBudget` ends an outage when a server accepts a chunk |
| After a pause of the masters of 62 s, the restore's snapshot was gone | The lease counted the master's own pause | `SnapshotLeases` counts its polls, of which a pause has one |

Resetting the timeout at every accepted chunk would repeat forever an upload that always fails at one offset, since each attempt starts at the first byte. So only ten
outages in a row may end without a new highest offset.

**Cost.** On a master whose event loop is late, the snapshot of a killed command lasts correspondingly longer than a minute.

**Test.** `BackupFaultTest.restoreSurvivesTwoShortOutagesDuringOneFile` and `pauseOfTheMastersDoesNotCountAgainstALease` both failed without the fixes.
