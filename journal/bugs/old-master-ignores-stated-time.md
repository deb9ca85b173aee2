# A master of 0.4.0 ignores the time that a confirmation states

An independent model tester ran the new `clock confirm --time` against a master of 0.4.0, with clocks that were 200 days ahead. It succeeded, and a compaction erased 100 of 100 rows. The stated time was a new field of an existing method, which that master ignores.

The clock status now says whether the master checks the field. If it does not, the client requires a majority and compares the times itself, before it confirms.
A new method id was rejected: an old master answers it with a retryable error, so the plain command with its prompt would time out throughout a rolling upgrade.

The cost is one more call, not measured. With an old master, a jump of the clocks between the comparison and the confirmation is still confirmed. That master takes no condition and has no method that revokes a confirmation, so no client can prevent it, short of refusing the command throughout an upgrade.
The client now compares the time in the response too, and fails with the advice to correct the clocks before a compaction runs.

Tests: `AdminTest.checksStatedTimeForMasterThatIgnoresIt`, and the expected failure `oldMasterConfirmsJumpDuringConfirmation`.
