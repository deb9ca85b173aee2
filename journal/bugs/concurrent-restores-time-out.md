# Concurrent restores fail on a healthy cluster

An independent model tester started five restores on two region servers, with files that took 50 s each. One failed after 30 s with "16 files of restores are open", in 2 of 2 runs. No data was lost.

**Cause.** A server rejects its 17th upload with `UNAVAILABLE`, and `TransferRetryBudget` counted that wait as an outage.

**Fix.** That rejection stops the outage's clock. The wait ends, because every other upload advances or expires after 20 s.
Resetting the clock was rejected: a failing server beside a full one could then be retried forever.

A second tester's reading showed that a waiting file ignored a cancellation, or the failure of another file. Each attempt now checks that first (`cancelledRestoreStopsWaitingForAnUpload`).

**Cost.** The waiting files are not served in order. A client of 0.2.0 still times out.

**Test.** `BackupFaultTest.restoresWaitWhileAllServersHaveTheirMaximumOfUploads` failed without the fix. The tester's script passes.
