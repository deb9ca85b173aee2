# A master that loses its region servers in turn fences all of them, and keeps its term

An independent model tester cut the active master off from three region servers, 2 s apart. All regions stayed offline, although the standby reached every process.

A master resigns when all joined servers are unresponsive. That relies on the timeout growing with the share of suspects, so that the resignation precedes their deaths.
The last server has no other suspect, so it was declared dead first. With no joined server left, the condition was false.

`FailureDetector` now also counts the servers that responded in this term and then timed out, until their process responds again.
A longer timeout for the last server was rejected, because that server can also be killed while the others are cut off.
A successor counts no dead server that never responded to it, so an outage of all region servers causes no series of failovers.

The cost is one master failover when the last region server pauses for longer than the timeout, as there already was when several paused at once.

`PartialPartitionTest.masterResignsIfItLosesRegionServersInTurn` failed before the fix. `keepsSuccessorWhileAllRegionServersStayPaused` passes before and after.
