# Running time confirms clocks that booted behind, and their correction expires puts

An independent model tester booted all hosts at their saved time after 40 days, and corrected the clocks only after `master.clock-step-delay`. The correction hid 100 of 100 rows that were a minute old, and the confirmation of the correct time erased them.

The visible downtime was within 1% of the age limit, so running time confirmed it. That also ended the period in which a jump extends lifetimes. But the tolerance bounds the visible step, and not the downtime that the clocks omit.

Running time now ends that period only if the possible error is within the tolerance too. After a reboot of all hosts or a suspend it is unbounded, so only `clock confirm` ends it, and `check` warns until then. The step itself is still confirmed, so nothing more is refused.

The cost: until the command, a pause of all virtual machines makes the cells since the reboot expire late. Before, that ended after 24 hours for a short downtime. A cluster without any age limit, long change retention or undo snapshot has an unbounded tolerance, which needed [another fix](some-boots-behind-extend-no-lifetime.md).

Test: `LifetimeExtensionTest.putKeepsItsLifetimeAcrossCorrectionAfterStepDelay`.
