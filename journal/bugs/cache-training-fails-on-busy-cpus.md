# The recording of the ahead-of-time cache failed on busy CPUs

`AotCacheTest.trainingReplaysLogInItsOwnJvm` failed once in a full test run on saturated CPUs, without the training's log. Servers run without the cache after such a failure.

**Causes.** Two were shown, and it is unknown which one that run met.

- With random pauses of 1 to 2 s, one training of six moved a region to a server that had just been declared dead, and ended at the error. One pause of 3 s did not show this in four runs.
- With those pauses on shared CPUs, trainings took about 160 s. The test had the launcher's limit of 2 minutes, so it measured speed.

**Fix.** `AotTraining` retries a move while its target registers again. The test has its own timeout, for a hang, and prints the log of a failed training.
Three trainings with pauses then succeeded, one of them after that error. No test in the suite has the pauses.

**Cost.** As an independent model tester noted, the test no longer detects a training that is always too slow, or a move that fails only once.
