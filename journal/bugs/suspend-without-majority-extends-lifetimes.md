# A suspend without a majority becomes a lifetime extension

An independent model tester suspended 6 hosts for 8 hours after an unconfirmed reboot. Half of them returned late, and the master restarted meanwhile. Every clock was correct, and 100 of 100 rows with an age limit of 1 hour were readable. 0.4.0 returned none.

Without a majority, the master stored a time that omitted the suspend, with boot clock readings that included it. The next master measured no suspend, took the 8 hours for a correction of the clocks, and extended the lifetimes.

While its own suspend awaits a vote, the master now advances the stored readings by its running time, as it does before its first vote. The cost was not measured.

The tester's second form stays open: most hosts are off, and the virtual machine of another one is paused meanwhile. Its boot clock omits the pause, so the cluster observes the same as for clocks that were behind and are corrected during the reboot of the others. Ignoring a minority's measurement would expire live cells in that history, so the cells expire late in this one. 0.4.0 expired them on time.

Tests: `LaggingTimeTest.suspendWithoutMajorityExtendsNoLifetimeAfterFailover`, and the expected failure `LifetimeExtensionTest.putExpiresLateWhenOneHostPausesWhileOthersAreOff`.
