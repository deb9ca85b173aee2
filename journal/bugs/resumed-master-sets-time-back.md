# A master that resumes sets the region servers' time back

An independent model tester suspended only the master's host for 20 s. For up to 200 ms after the resume, puts got timestamps that were 20 s behind, and gets returned expired cells. 0.4.0 has it too.

A heartbeat bounds the server's offset by the master's offset plus the lead of the master's monotonic clock. The first response lowered that lead by the suspend, while the offset rose only with the next majority.

After the lead has fallen by over 1 s, the master now omits the bound until a majority has voted on later readings. The cost: a step back reaches that server one vote later, which was not measured.

Test: `PausedHostTest.resumedMasterSetsNoTimeBack`.
