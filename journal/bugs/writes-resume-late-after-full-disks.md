# Writes resumed a second after full disks had space again

A model found this in the histories of [9-minute fault tests](stalls-in-long-fault-tests.md). In four outages of full disks, the waiting writes completed 0.56 to 1.22 s after the space had returned.

**Cause.** Two polls in series. A file server measured its free space every 500 ms, and each writer probed it once a second. Writes were rejected meanwhile, so no other call showed the change.

**Fix.** A file server without space for logs measures every 100 ms. A writer probes such servers every 100 ms while fewer than two failure domains accept logs.
In four outages of a later run, the writes completed after 0.07 to 0.28 s.

**Cost.** During such an outage, each writer sends up to 50 more probes a second. That was not measured in a large cluster.

**Test.** Five of the six cases of `MergeOutageTest#acceptsWritesWithin450MillisOfFreedSpace` failed without the fix.
