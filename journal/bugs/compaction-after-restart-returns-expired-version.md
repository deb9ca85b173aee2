# After a restart and a rule change, a compaction returns an expired version

An independent model tester let an old version expire under `max-versions=1&max-age=100d` during a downtime, changed the rule, and deleted the newest version. The row was empty until
`table compact`, and then had the expired version. The fix of [the clock jump](clock-jump-erases-cells.md) had introduced this.

For a row that depended on a provisional retirement time, the compaction kept only the cells that survived at either end of the interval. It removed the deleted cell, which the retired version limit had to count.

`ProvisionalRetirements` now keeps all cells and time-range deletes of such a column, without the deleted values. It resolves the row's other columns as usual.

Comparing the final cells at both ends was wrong too: after a downtime and a jump, the true time lies between them, and can keep a cell that both ends lack. Compactions, time-range deletes
and the row size limit now compare the survivors after each retirement. The first version of the fix left the delete's comparison unchanged, and a new test showed that.

The cost: overwritten cells of these columns stay on disk until the time is final, and the stricter comparison also rejects some writes that would be harmless. Throughput was not measured.

Tests: `ClockCorrectionTest.compactionRevealsNoVersionThatRetiredRuleExpired`, which failed before the fix, and `keepsCellThatIsExpiredAtBothEndsOfProvisionalInterval`.
