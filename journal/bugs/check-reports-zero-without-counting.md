# `check` reports 0 under-replicated files without counting

An independent model tester polled `check` during a decommissioning, and stopped two coordinators for one poll. The polls printed
`under_replicated_files` of 2, 0 and 2. The manual says to stop the file server at 0. No loss of data was shown.

**Cause.** When no master completes the check, `CheckCall` builds a report with only a violation, and absent counts decode as 0.
The master's report about full disks had the same mistake.

**Fix.** Both use `CheckReports.createUnverifiedReport`, whose three counts are -1. The command prints them as `null`.

**What remains.** A released client builds its own report when no master responds, and still shows 0 beside `ok: false`.

**Test.** `AdminTest#checkReportsWaitForAbsentNodeWithoutMaster`.
