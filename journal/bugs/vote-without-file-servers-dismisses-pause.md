# A vote that lacks the file servers' clocks dismisses their evidence of a pause

An independent model tester paused the machines of the master and the only region server for 25 s, and then cut the master off from the other hosts for 6 s. Under an age limit of 20 s, 119 of 239 acknowledged puts were missing.

All three file servers [showed the pause](paused-region-server-backdates-puts.md) to the region server. But the vote of the two paused hosts reported no lag, and any later vote turned a jump into that clock's error.

A heartbeat now names the file servers that its vote lacks (`unread_file_server_names`), and their jumps stay. The field is optional, and empty while all respond.
The first version required no majority, so that one wrong clock beside one dead host would [stop no request](one-wrong-clock-stops-requests.md). The tester's random checker then lost puts on real processes: only the paused host and a suspended one responded, and no monotonic clock had measured the pause.
So a term that has lost its majority also names the file servers whose boot or wall clocks have measured a suspend or a reboot that cluster time lacks. An error that a region server has already accepted still stops nothing.

With the fix, none of 236 puts was missing on real processes.

Tests: `PausedHostTest#voteWithoutFileServersDismissesNoPause` and `#voteWithoutMajorityDismissesNoPauseThatOnlySuspendedHostShows`.
