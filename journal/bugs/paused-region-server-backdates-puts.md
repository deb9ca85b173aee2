# A region server backdates puts after a pause of its virtual machine

An independent model tester paused the machine of the only region server for 20 s, under an age limit of 18 s. After the resume, 198 of 631 acknowledged puts were missing. 0.4.0 lost none.

A master that reaches no region server [fences none](partitioned-masters-depose-each-other-and-fence-all-servers.md). So the server kept its log, and assigned timestamps before the first heartbeat. None of its clocks had counted the pause.

The master now applies the verdict once the silence exceeds 1% of the shortest age limit of any table, unless the coordinators still get the server's heartbeats. The file servers' clocks could tell the server of its pause instead, but that changes the log's protocol and every acknowledgement, and was not tried.

The cost: with an age limit, region servers that reach neither the master nor a coordinator for that long are fenced, as 0.4.0 did after 10 s. For a limit of 30 days, that takes 7 hours.

With no master running, nothing fences a paused server. The tester's random checker showed that after the fix, in both events in which a host with a master and a region server paused while the other master was stopped too.
Only one other host had resumed then. Counting such a tie of the responding clocks as a lag would shorten the window, but not close it before the first poll, and was not tried.

Tests: `PausedHostTest.pausedRegionServersBackdateNoPut`, and the expected failure `putExpiresEarlyAfterPauseWithoutMaster`.
