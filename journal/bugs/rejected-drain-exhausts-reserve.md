# On full disks, a rejected drain led to a takeover that exhausted the reserve

An independent model tester sent SIGTERM to a region server while only the master's reserve was left. The cluster had about 6,500 regions with 4 KB keys.
The stop took 30 s, with 290,034 move attempts. The scans of 33 of 64 tables and a purge then timed out.

**Cause.** [An earlier fix](split-on-full-disks-stops-reads.md) rejected every move at that level. The server exited anyway, and the takeover wrote each region record several times, where a move writes it once.

**Fix.** The master sets `ReleaseRegionRequest.is_drain`, and the owner omits the space check for such a move. That includes a partitioned server, whose stalled drain also ends in a takeover. Earlier releases ignore the field.

**Rejected.** A backoff after failed moves could delay an ordinary drain, and full disks no longer fail a drain's move at once. In the simulator, about 100 regions whose flush had no space had 202 failed moves in 20 s, with or without it.

**Cost.** A drain whose own commits exceed the remaining reserve stops the reads of its last batch, and purges, until space is freed.

**Limits.** A move that fails at once for another reason is still retried every 50 ms. A master of an earlier release does not set the field. The takeover after a crash can still exhaust the reserve.

**Measured.** On real processes with the default reserve, the stop took under 4 s and left about 21 MiB. All scans and the purge succeeded.

**Test.** `FullFileServersTest.drainsStoppingServerWhileOnlyMetadataLogHasSpace` failed before the fix.
