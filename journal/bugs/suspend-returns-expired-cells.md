# After a suspend, a master restart or a backup returns expired cells

An independent model tester let rows expire during a suspend of the machine, and relaxed their age limit. A master restart returned them, and so did a restored backup. Every clock was correct.
[An earlier fix](ambiguous-clock-errors.md) had introduced this.

## Cause

A suspend stops the monotonic clock, so the master saw a jump. A new master and a backup exclude the pending jumps from the time of a rule change.

A model's reading of the code found two losses with the same cause. A suspend undid the correction of an earlier jump, which expired live cells. While the clocks were behind, a suspend did not advance the latest time, so puts expired early.

## Fix

`SuspendDetector` compares `CLOCK_BOOTTIME` with the monotonic clock. The part of a step that their difference explains is running time for rule changes and for the latest time.
It only confirms a step that a majority has made. Without that clock, the step stays a jump.

| rejected by reading | reason |
| --- | --- |
| Record no step, or a downtime | The hardware clock that measures a suspend can be wrong. Erasure and updates therefore still treat it as a jump |
| Read `/proc/uptime` | A container that emulates it by the wall clock would confirm every jump |
| Reject a relaxation while a jump is pending | For 24 hours, cells would expire that the operator tries to keep |
| Measure downtimes by the boot id and the uptime | It covers no reboot, so each ambiguous case would remain |

A first draft let a step back revert any later suspend. `ClockHistoryTest.suspendsBetweenJumpsExpireNoCellEarly` showed that this expired live cells.

## Cost

One more list of steps in the metadata. A pause of a virtual machine that stops both clocks is still a jump, and a wrongly measured suspend counts as an error since a restart.

The old and the new rule were compared with the true time of a rule change, in 200,000 seeded histories of suspends, downtimes and restores for each row.

| clock errors | too early, so cells return | too late, so cells are lost |
| --- | --- | --- |
| None | 33,861 before, 0 after | 0 before and after |
| Up to one | 59,425 before, 37,113 after | 4,539 before, 965 after |
| Up to two | 63,309 before, 42,332 after | 5,078 before, 1,135 after |

With up to one error, 259 histories became too late, and 278 exact ones too early. In the shortest of them, the misread suspend had cancelled an [ambiguous error](ambiguous-clock-errors.md#what-no-rule-can-prevent).

## Tests

`ClockCorrectionTest.failoverAndBackupRevertNoExpiryDuringSuspend` and `suspendAfterCorrectedJumpExpiresNoCellByRetiredRule` failed before the fix.

Real processes were stopped for 70 s, which a preloaded library removed from their monotonic clock. All 20 expired rows returned before the fix, and none after it. No machine was really suspended.
