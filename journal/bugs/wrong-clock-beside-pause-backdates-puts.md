# A wrong clock beside a paused machine backdates puts

**Found by** an independent model tester of the pause fixes, on real processes. Both forms are open, and no fix has been tried.

| trigger | effect with `max-age=20s` | cause, by reading | proposal |
| --- | --- | --- | --- |
| Of three hosts, the master's pauses for 25 s. Another is 60 s behind, or has just paused itself | The time stays `confirmed`, and a put is gone 6 s later, at the correction | The median is the paused clock. A lag needs two hosts that are ahead by both their wall and monotonic clocks, and the slow one is not | Use the change of each host's lead since before the pause |
| A region server pauses with one file server. Another's clock is corrected from 60 s ahead meanwhile, and the third responds late | 139 puts were backdated by up to 25 s | `PeerClockJumps` lowers that clock's known error to its new lead before it looks for a jump | Count a changed offset as a jump if the clock is still ahead |

The code before those fixes has the first form too. With a master, the second is a regression, because that master fenced the paused server.

**Tests.** `PausedHostTest#putExpiresEarlyAfterPauseOfMasterBesideSlowClock` and `#putExpiresEarlyIfFastClocksAreCorrectedDuringPause` are expected failures.
