# An increment erases a restored counter that an unconfirmed jump hides

An independent model tester showed it on real processes. A counter of 100 was backed up under an unconfirmed time, and restored in a cluster whose clocks had jumped 60 days ahead. An increment was not refused and restarted it, so the correction did not bring it back.

A file that is written under an unconfirmed time records its highest explicit timestamp. Higher ones were assigned after the step, so the step cannot have hidden their cells. The restore kept that bound, although the source's timestamps contain no step of the target.

The restore now removes it, so all of the file's cells are protected. Replicas never record one.

The cost, not measured: until the target's time is confirmed, updates of more restored cells that have expired are refused. The target needs an upgraded master.

Test: `LifetimeExtensionTest.incrementOverwritesNoRestoredCounterThatUnconfirmedJumpHides`.
