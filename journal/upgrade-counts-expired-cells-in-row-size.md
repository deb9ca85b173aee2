# After an upgrade from 0.1.0, expired cells count toward the row size limit

An independent model tester upgraded with a downtime of under 30 s, and wrote 20 MiB to a row of a new table. Over two downtimes after those cells had expired, another 20 MiB were rejected. By the code, that lasts 24 hours.

0.1.0 stored no cluster time, so nothing bounds a clock error at the upgrade. `PendingClockSteps.suspendErasure` restarts the erasure time from 0, and `RowSizeLimit` measures the row at that time.

It is open. Two fixes were considered, and neither was built, because each can erase live cells:

| fix | risk |
| --- | --- |
| Erase by cluster time the cells whose timestamps follow the upgrade | With clocks that are ahead since the upgrade, a put erases cells with correct explicit timestamps early |
| Start the erasure time from the highest timestamp that 0.1.0 assigned | One wrong clock can have set that timestamp |

Tests, in `StoredDataTest`: `excludesExpiredCellsFromRowSizeAfterUpgradeWithoutStoredTime` is an expected failure, and `excludesExpiredCellsFromRowSizeAfterUpgradeWithStoredTime` passes.
