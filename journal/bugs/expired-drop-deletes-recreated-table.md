# The gateway retries an expired drop, and drops the recreated table

An independent model tester found it. A gateway was cut off while `DeleteTable` expired. The caller dropped and recreated the table through another
gateway. Over 10 s after the deadline, the first gateway dropped the new table. A family drop did the same.

## Cause

The gateway passed neither deadline nor cancellation to administrative calls, and the client's administrative calls could receive neither.
New tests showed three more cases: a retried alteration changed a recreated table, a retried creation brought a dropped table back, and the master
started a drop that had expired behind another change.

## Fix

- All steps of an administrative call share one `CallerScope`, which ends with the returned future or the deadline. It is checked before each attempt,
  and limits the attempt's timeout. The gateway sets both.
- An alteration, snapshot, flush, compaction or split first resolves the table's id, as a drop did, and the master checks it.
- The master keeps the creation request ids of the last 512 dropped tables and [snapshots](retried-snapshot-returns-after-drop.md), and `KeyedSequencer` starts no expired request.

At first the added lookup changed a denial from "lacks the admin right" to "has no right", which `SecureClusterTest` caught. After a denied lookup,
the client now sends the change with an id that no table has, and reports that denial.

## Cost

Those five calls take one more request to the master.

## What remains

A change that started before its deadline, or was sent before its cancellation, can still finish. Released clients send a table id only with a drop.

## Tests

`AbandonedCallTest#sendsNoChangeAfterCancellation` and `#sendsNoChangeAfterDeadlinePassesDuringClientPause`, `TableAdminServiceTest`, and `CallOutcomeTest`.
