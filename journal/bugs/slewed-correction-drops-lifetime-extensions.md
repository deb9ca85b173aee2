# A correction in many steps expires puts early

An independent model tester suspected it from the code. A slew is a step every few seconds, each step adds an extension, and beyond 32 the smallest was dropped. That is the newest one.

A first attempt with 40 steps lost nothing, because a later timestamp expires no earlier than the 32nd extension's last one. So the puts expire early by the running time since that step. With 75 steps and an age limit of 40 s, real processes lost 100 of 100 new rows.

Two entries now merge into one that covers both, and the pair with the least difference is chosen. The cost: the cells of the smaller one expire late by that difference.

Test: `LifetimeExtensionTest.correctionInManyStepsExpiresNoPutEarly`.
