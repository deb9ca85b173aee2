# Some boots with clocks that are behind extend no lifetime

Model testers suspected three histories from the code. In each, the correction of the clocks expired puts that were seconds old. The simulation showed all three, and real processes lost 100 of 100 rows in the first two. The third was not tried on them.

| history | cause | fix |
| --- | --- | --- |
| The first age limit follows the step delay | Without a limit the tolerance is unbounded, so running time ended the period of a possible error. It also confirmed a step back without starting one | Running time dismisses an error of at most a minute, and a step back that it confirms counts as one. `check` warns only once the error matters to a limit |
| Most hosts boot behind, and another was paused | That host's boot clock counted as a measurement, so the step was a plain jump | A step starts the period if only a minority has run through it |
| All hosts boot within 1 s of the stored time | No step, so no period | Every unmeasured downtime starts it |

The first fix of the second history counted the reboots at the step, and failed under a running master: heartbeats report the clocks before the polls report the boot ids.

The cost: more histories in which a later pause of all virtual machines makes cells expire late, until `clock confirm`. A reboot of most hosts without a step still needs no command. So a paused host whose clock agrees with theirs to within 1 s is not covered.

Tests in `LifetimeExtensionTest`: `putKeepsItsLifetimeIfFirstAgeLimitFollowsStepDelay`, `putKeepsItsLifetimeIfMostHostsBootBehind` and `putKeepsItsLifetimeAfterBootAtStoredTime`.
