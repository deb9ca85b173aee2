# After a briefly full disk, coordinators lose all later transactions at their next restart

**Found by** an independent model tester. Another program filled a local cluster's disk for a few seconds. Every coordinator became ready again, and a table was
filled and flushed. After a restart, its store file or the table itself did not exist.

**Cause.** The failed write left a partial record in ZooKeeper's log, and ended only the thread that writes it. The member rejoined, and appended behind that record.
A load reads only up to it.

**Fix.** After any failure of an append, sync, roll, snapshot, truncation, epoch write or load, `DurableZooKeeperFiles` fails every further operation, and the member
shuts down. `DiskGuard` reloads it once the disk accepts a write. Before each start, `ZooKeeperDirectory` removes a torn tail from the newest log. Without that step,
one torn record of three pages on all members gave a checksum error on all, and no quorum formed. Every second, a member stores a zxid that is synced:
damage before it is corruption, and is not cut. A snapshot gets its name only after it is complete, and a load that fails is retried every 10 s while there is no quorum.

**Rejected.** Ending the process is shorter, but a local cluster has no supervisor.

**Cost.** A member is out of the quorum for at least a second after an error. A start reads the newest log twice more.

**Remains.** A log that 0.2.0 has already continued behind a partial record still loses the later records. The fault test fails whole operations, and adds a torn record
after a halt. It does not produce a partial write under a running member.

**Tests.** `VerifiedDatabaseTest#writesNothingAfterAFailure`, `CoordinatorDiskFaultTest#recoversAfterAllDisksHaveFailed` and `#recoversFromTheSameTornRecordOnAllDisks`.
The fault test never filled, failed or tore a coordinator's disk. It now has `coordinator-full-disk`, `coordinator-failed-disk` and `coordinator-torn-log`.
