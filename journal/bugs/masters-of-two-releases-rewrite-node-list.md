# Masters of two releases rewrote the list of nodes every second

**Found by** a model, from the code. It was not run on real processes.

**Cause.** The list has the start time of each process, which a master of 0.4.0 removes at each pass. The newer master restored it at each of its own.

**Fix.** A write that only restores start times happens at most once in 30 s. Detecting the older master by its release was rejected: builds between two releases report the earlier one.

**Cost.** The start times can be absent for 30 s after the last master's upgrade. [A reservation](stop-check-takes-firewall-refusal-for-exit.md) for a node that refuses connections needs them.

**Test.** `NodeServicesTest#restoresRemovedStartTimesRarely`.
