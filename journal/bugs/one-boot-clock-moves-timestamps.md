# One host's boot clock moves all timestamps

An independent model tester rebooted two of three hosts, and let the third resume with a boot clock 200 days ahead. All wall clocks were correct, and assigned timestamps were 200 days ahead, which hid later puts.

The median of the surviving boot clocks can be one clock, and it was believed against a majority of wall clocks. A suspend now [proves nothing](wrong-suspend-duration-erases-rows.md). Also, the clocks count per host, and a proof may exceed the change of the wall clocks only if a majority of the hosts gives it. Otherwise the downtime is unmeasured.

The new rule first failed an old test. In the simulation all clock ids were equal, because its boot id had only the highest bit set, so every earlier test had stored one sample.

The cost: if most hosts reboot with clocks that are behind, one correct survivor no longer corrects the timestamps. The [lifetime extension](puts-expire-when-clocks-are-corrected.md) covers those puts.

Test: `DowntimeTest.oneWrongBootClockMovesNoTimestamp`.
