# Recurring commit delays keep a region server alive that cannot call the coordinators

An independent model tester cut a region server off from the coordinators, and paused the file servers for 1.5 s every 5 s. The server kept its regions for the 40 s observed.

This was a regression of the fix for [false deaths in a large restart](splits-settle-late-after-restart.md). A server's probe waits for the master's commits, so a commit delay of over 1 s counted as a shared outage.
Each such delay restarted the 6 s after which an isolated server is dead.

`ConnectivityDetector` now only suspends that timeout during a delay. A server that was isolated before the delay stays unassignable, and no other becomes isolated in it.

`ConnectivityDetectorTest.declaresDisconnectedServerDeadDespiteRecurringCommitDelays` failed before the fix.
