# Ambiguous clock errors lose cells

A model-written review of [the first clock fixes](clock-jump-erases-cells.md) left eight histories with expected failures. In each, the master chose the likelier cause of a step, and acted on it alone.
Independent model testers showed the restore, the later restart and a repeated step back on real processes. Model-written tests found the rest. `ClockCorrectionTest` failed on the old code for every row below.

| history | fix |
| --- | --- |
| The clocks fall behind by a recent downtime, or are behind across a downtime of over half their error. Puts then expired at the correction | A table whose age limit needs it is dated by the latest time that may be correct |
| The clocks fall behind after a downtime and a rule change. Expired cells returned permanently | The change's time follows every jump, in both directions. Compactions keep the whole interval unresolved |
| After a rule change, a later restart has clocks that are ahead. Their correction returned expired cells | A step back of over twice the provisional interval reverts the later downtimes, if they cover it |
| A rule is relaxed during a jump, which a longer downtime corrects. Live cells stayed expired | A new master excludes the pending jumps from that time |
| A backup of that table was restored after the correction, with the wrong time | The backup excludes the pending jumps. A time in the future is lowered to its minimum, and not to the present |
| The correction fell between two transactions of a clone | The last transaction copies the times from the snapshot again |
| Errors in alternating directions, or an explicit timestamp during a jump. An increment overwrote a counter | Updates look for hidden cells at every time that a recent step has left |
| A delete under two age limits revealed a version after a downtime and a jump | It is checked at the same times |

A jump, a failover and a correction also left a remainder that counted as a jump, which prolonged rejections to 24 hours. `PendingClockStepsTest.correctionAfterFailoverLeavesNoJump` failed on that.

`ClockHistoryTest` compares the step logic with the true time in 8,000 seeded histories. It was written after the fix, and found nothing more.

## Regressions

An independent model tester then showed four defects on real processes. The first three were new. The tests of the fixed ones, in `ClockCorrectionTest`, failed before their fixes.

| history | cause | outcome |
| --- | --- | --- |
| With correct clocks, a crash after a time-range delete returned overwritten versions, which displaced later puts | While a rule change was provisional, a delete that uncovered no stored version was logged without a rewrite of its column. But a memtable drops versions without a log entry, and a replay drops others | That omission is reverted. `replayRevealsNoOverwrittenVersionWhileRuleChangeIsProvisional` |
| A restore returned expired cells, after the correction of the target's clocks | The pending jump was added to the backup's time, which was then in the future and fell to its minimum | The jump is added only if the change can precede it. `restoreAfterForwardJumpReturnsNoExpiredCell`. A failover or backup still returned them, until [a later fix](restore-misdates-rule-change.md) |
| After a suspend and a relaxed rule, a master restart or a backup returned expired cells | A suspend stops the monotonic clock, so it is a jump | [Fixed](suspend-returns-expired-cells.md) if the kernel measures the suspend |
| A backup while the clocks were behind returned expired cells | It stored the lowered time | [Fixed](restore-misdates-rule-change.md#corrections-since-the-backup) if the cluster has the source table. A restore during that error is [fixed](restore-misdates-rule-change.md). Excluding a step back of over twice the provisional interval was tried and reverted: another independent model tester showed that it lost live cells if the step corrected an error since the first start |

The revert reopened two defects: a time-range delete was rejected after a downtime and a rule change, and a later one erased hidden cells. [Version cutoffs](provisional-rule-change-rejects-delete.md) fix most cases of both.

A model's reading of the code found two more. Their tests failed before the fixes.

| history | cause | fix |
| --- | --- | --- |
| A rule is relaxed during a jump, which is corrected. The correction of a second error, since a later restart, expired live cells again | Reverting a later downtime restores the first time of the change, which contained the jump | A later downtime counts only if that time contains no jump. `secondErrorAfterCorrectedJumpExpiresNoCellByRetiredRule` |
| Clocks that fell behind revealed expired cells, and a rewrite of their column or row kept them permanently | Only compactions considered the time to which the correction returns | The write is rejected, for up to 24 hours if the step back was a correction of an error since a start. `rewriteWhileClocksAreBehindKeepsNoExpiredCell` |

## Cost

- If the clocks were ahead since a restart, or behind until a restart, the correction is ambiguous. Tables with an age limit below 100 times the error then get timestamps that are ahead by it, and
  their cells expire late. Rejecting these writes would stop the tables for 24 hours. One test had demanded correct timestamps here, and now does so for a table without an age limit.
- For 24 hours after a jump forward, an update of a cell that has just expired is rejected for at most the jump's size, also if the cell follows the jump.
- A new case in which expired cells return: the last row below.
- Two lists of at most 64 numbers in the metadata, and one in each heartbeat. Throughput was not measured.

## What no rule can prevent

In each row, every clock, disk and message is the same in both histories up to the action, so a rule acts the same in both. Each has an expected failure.

| history with an error | equal history | conflict |
| --- | --- | --- |
| After a downtime, the clocks start behind by less than its length | A shorter downtime | The first needs a timestamp that is later by an unknown amount. The second is a plain restart, whose puts must be served |
| The clocks start ahead, a rule is relaxed, and much later a hidden counter is incremented | A downtime, in which the counter expired | The first must continue the counter, and the second must restart it. A rejection would have to last 24 hours after every such plain restart |
| The clocks start ahead, and a counter gets a correct explicit timestamp | A downtime, and a counter with an old timestamp | The same. A rejection would hit every counter and lock at its expiry, after every restart |
| The clocks start ahead, a rule is relaxed, and they are corrected during a longer downtime | Two downtimes | The cells must be visible in the first, and hidden in the second. Reads must be served |
| The same, with a backup before the correction, and a restore after the change's wrong time | A downtime and a backup | The same. The backup may be all that remains of its cluster. Otherwise [the source table can decide](restore-misdates-rule-change.md#corrections-since-the-backup) |
| The clocks were behind at a start or for over 24 hours, are corrected, and fall behind again | A jump forward, and its correction | The first needs the later timestamp. In the second, that would move the timestamps of every table with an age limit, and a rejection would stop those tables for 24 hours with correct clocks |
| After a downtime, a rule is relaxed. The clocks fall behind, and a backup is taken | The clocks were ahead since the first start, and further ahead after the restart. A rule is relaxed, they are corrected, and a backup is taken | The cells must be hidden in the first, and visible in the second. A rejection would leave a cluster with correct clocks without backups for 24 hours. They are kept, unless the source table has seen the clocks return |
| After a downtime, a rule is relaxed and a backup is taken. The clocks fall behind by at most that downtime, the backup is restored, and a downtime corrects them | The clocks start ahead, a rule is relaxed, and a backup is taken. They are corrected, the backup is restored, and the cluster restarts | The cells must be hidden in the first, and visible in the second. [They are kept](restart-expires-restored-cells.md) |
| The clocks start ahead, the rule becomes one version, an older version is put below a hidden cell, and that cell is deleted | A downtime, in which that cell expired | The older version must be gone in the first, and visible in the second. The delete is rejected |
| Clocks that started behind are corrected, or the master's virtual machine resumes from a pause that stopped all its clocks. A rule is relaxed, and the master restarts or a backup is taken | A jump forward, which the downtime has corrected or which is corrected after the backup | The cells must be hidden in the first, and visible in the second. They are kept |

The first five, and the delete, equal a history without any clock error. Their downtimes include a reboot, so no uptime measures them.
That delete could be served by a stored format that keeps a delete unresolved, which was not built. The sixth is a choice: a rule could keep those cells, at the stated cost for the commonest error.
By the code, the last row also applies if the clocks fall behind after a rule change, and a downtime starts or ends that error.
So it does to an error since a later restart that is at most twice the downtime before the change. A jump forward that repeats a corrected
error looks like a correction, so the fourth row applies to it too.

After a pause of a virtual machine, a process that outlives the master's restart could testify that no correction fell into it. That covers neither a full restart nor a backup, and was not built.

The same argument keeps [some rejections](../decisions/confirmed-time.md#the-problem) after a plain downtime. An increment of a counter that expired in it equals one during an error since the restart,
and only a rejection is right in both. It ends when the counter has expired in both.
