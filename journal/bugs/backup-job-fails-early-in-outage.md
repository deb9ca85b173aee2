# A backup job that starts in an outage of the store fails after 15 s

**Found by** an independent model tester, whose proxy responded with `503 SlowDown` for 40 s. The manual promised about 10 minutes of retries. No backup was harmed.

**Cause.** A job took 15 s without a successful request for a wrong endpoint, even at a location that earlier jobs had used.

**Fix.** That timeout no longer applies if one of the 200 retained jobs has succeeded at the location. The manual states it for the others.

**Rejected.** Counting an error response as contact would miss an outage in which connections are refused.

**Cost.** After a change to a wrong endpoint, a job at a known location fails only after 10 minutes. Its status shows the error meanwhile.

**Test.** `BackupJobTest#jobThatStartsInOutageOfKnownLocationOutlastsIt`, with the mutant `backup-known-location`.
