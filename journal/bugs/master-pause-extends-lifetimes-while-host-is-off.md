# A pause of the master extends lifetimes while another host is off

An independent model tester paused the master's virtual machine for 25 s after an unconfirmed reboot. A cell with an age limit of 20 s was readable after 33 s if one of four hosts was off, or if the file servers ran 0.4.0.

A [measured pause](measured-pause-extends-lifetimes.md) needed a majority of the known hosts, and the master's own host never measures one. Once its wall clock was corrected, it completed the majority for a step that had no proof.

A majority of the responding hosts now suffices. Those hosts also make the master report a lag, so the writes that it would expire early wait until the step. The cost was not measured.

That left a tie, in which half of the hosts pause. It reported no lag, so puts were dated behind until the step, and only the extension kept them. Under a confirmed time, nothing did.
A pause that two hosts show on both their monotonic and wall clocks is now a lag, however many hosts have paused. Half of the responding hosts then suffice as a proof.
The cost: if half of the hosts pause, writes under an age limit wait until one of those clocks is corrected. One host's evidence stops nothing, because a faulty clock source moves both of its clocks.

Two forms remain. The proposed fixes were rejected by reading, because each trades late expiry for a loss:

| form | proposal | reason |
| --- | --- | --- |
| Most responding hosts pause | Accept two hosts as a proof | A region server has then probably [paused with its log's quorum](paused-region-server-backdates-puts.md#what-remains). Only the extension keeps its puts before the first vote |
| Most hosts run only processes of 0.4.0 | Use their boot clocks | They do not report their suspends, so a wrong hardware clock would confirm a jump |

Tests in `PausedHostTest`: `pauseOfMasterExtendsNoLifetimeWhileHostsAreOff`, `pauseOfHalfOfHostsChangesNoLifetime`, and the expected failure `putExpiresLateWhenMostHostsPause`.
