# Writes reached another file server at the same address, which deleted them

An independent model tester restarted 16 file servers on each other's addresses while the writers were paused. Acknowledged log segments then had no copy.

**Cause.** A create, append or barrier named only an incarnation, which is a counter per name. Another server with the same number acknowledged it, and repair later removed that unlisted replica.

**Fix.** `DiskBoundCalls` puts the mount id, which derives from the random disk id, from the server's record before every request other than a probe or a read, and the server rejects another id. That includes
fences, copies, deletions and inventories. A name would not have sufficed: see [the same fault across clusters](writes-reach-file-server-of-another-cluster.md).

**Cost.** 8 bytes per call. The methods have new ids, so that a server of 0.2.0 rejects them instead of misreading them.

**Test.** `ServerIdentityTest.writesNothingToAnotherServerWithSameAddressAndIncarnation` failed before the fix.
