# A file server whose disk returned empty stayed unready

A model's review of the documented limits found it. The server's replicas were replaced elsewhere, but with three servers nothing restored the third copy until an operator restarted it.

**Cause.** The replicas in memory no longer describe such a disk, and only a start decides whether an empty disk may replace the last one.

**Fix.** After ten consecutive probes that find the directory empty, the process exits, and its supervisor restarts it. The start refuses a second lost disk, as before.
An unmount also uncovers an empty directory, on which a restart would fill the root file system. So the directory must be below the same mount point as at the start.

An independent model tester found that the first version missed a data directory below the mount point, which a blank disk lacks. That now counts too, unless its parent is still the same directory, as after a rename.

**Rejected.** A recovery within the process would repeat the whole start beside calls in progress. A disk that returns older still needs a restart: it may have the last copy of a file, and reads from it continue.

**Cost.** Without a supervisor, the process is down instead of unready.

**Test.** `FailedDiskTest#requestsRestartOnlyAfterDiskReturnsEmpty` replaces the expected failure, which had no supervisor. `DirectoryIdentityTest` covers the absent directory.
On real processes, a server kept running through an unmount of 15 s. On a blank file system it exited, and was refilled after its restart. The earlier build stayed unready.
