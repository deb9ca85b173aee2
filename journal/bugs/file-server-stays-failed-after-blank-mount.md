# A file server stayed failed after a temporary blank mount

A model tester mounted blank file systems over the disks of running servers for 40 s. One [exited](emptied-disk-needs-manual-restart.md), and its supervisor restarted it on the blank one. After the unmount it stayed failed on its intact disk until an operator restarted it.

**Cause.** A server exited for a restart only if the new directory was empty.

**Fix.** It also exits if a directory with data has replaced its own below the same mount point. The checks of the start decide whether it may serve that directory.

**Cost.** Without a supervisor, a server below a temporary mount of another server's disk is down afterwards. Before, it recovered by itself.

**Test.** `DirectoryIdentityTest#reportsOtherDiskThatHasItsOwnMarker`. In a rerun of the tester's script, one server restarted on the blank mount, and again by itself after the unmount. None of 1,000 rows was lost.
