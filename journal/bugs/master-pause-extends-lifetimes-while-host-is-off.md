# A pause of the master extends lifetimes while another host is off

An independent model tester paused the master's virtual machine for 25 s after an unconfirmed reboot. A cell with an age limit of 20 s was readable after 33 s if one of four hosts was off, or if the file servers ran 0.4.0.

A [measured pause](measured-pause-extends-lifetimes.md) needed a majority of the known hosts, and the master's own host never measures one. Once its wall clock was corrected, it completed the majority for a step that had no proof.

A majority of the responding hosts now suffices. Those hosts also make the master report a lag, so the writes that it would expire early wait until the step. The cost was not measured.

Two forms remain. The proposed fixes were rejected by reading, because each trades late expiry for a loss:

| form | proposal | reason |
| --- | --- | --- |
| At most half of the responding hosts keep running | Omit the master's host from the count | A tie reports no lag, so puts are dated behind until the step. Only the extension keeps them |
| Most hosts run only processes of 0.4.0 | Use their boot clocks | They do not report their suspends, so a wrong hardware clock would confirm a jump |

Tests in `PausedHostTest`: `pauseOfMasterExtendsNoLifetimeWhileHostsAreOff`, and the expected failure `putExpiresLateWhenHalfOfHostsPause`.
