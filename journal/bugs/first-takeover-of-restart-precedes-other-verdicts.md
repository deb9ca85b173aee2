# The first takeover of a restart preceded the other verdicts

**Found by** `RecoveryTest#givesEachLogToOneServerAfterWholeClusterRestart`, after other fixes had shifted its timing by milliseconds.

**How it showed.** After a restart of three region servers, two logs were each replayed by two servers, which doubles the bytes that they read.

**Cause.** One server had joined, and only its predecessor counted as dead, so its takeover did not wait. The two other verdicts came 5 ms later, and the master divided three servers by two logs.

**Fix.** For 1.5 s after a new server's join, the owners that have not responded in this term count as dead for this calculation. The test is unchanged.

**Cost.** A takeover in those 1.5 s can wait for their end, if few servers have responded to a new master. It was not measured.
