# A version delete brings back an expired version

Under `max-versions=1&max-age=2h`, the older of two versions expired in a downtime of 16 hours. The newer one was deleted, and the older one was back for good.
An independent model tester showed it with correct clocks while half of the hosts were down. With clocks that boot 15 hours behind, the manual had listed it as a limit.

The delete compared the row at the erasure time and at the latest time. The latest time lacks a lag, and lacks any downtime that the clocks omit.

`ClusterTimes.isConfirmed` now includes the lag. While it is false, the delete is evaluated at an unbounded time, so it is refused whenever it moves a version to a rank that the rule keeps at any age.

The cost: such a delete waits for `clock confirm` after every reboot of all hosts, also if the older version is young. Other deletes are unchanged.

Tests: `LaggingTimeTest.versionDeleteRevealsNoExpiredVersion` and `ClockCorrectionTest.deleteAfterBootBehindRevealsNoExpiredVersion`.
