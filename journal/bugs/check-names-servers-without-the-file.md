# `check` named every file server as a source of an unavailable file

**Found by** an independent model tester. With the three holders of a file down, "it needs one of" grew to all 7 file servers.

**Cause.** Repair listed new targets although no server could send the file, and chose others after each failure. The report named every listed server.

**Fix.** Without an intact replica, repair lists no new target. If a responsive server has damaged pages or a failed disk, it adds one at a time, until four listed servers accept copies.
The report names the listed servers that do not respond or have a failed disk, and all listed servers only if there is none.

**Rejected.** Unlisting a target after its copy has failed. The copy may have completed after a timeout, or for another master, and may become the last one.

**Tests.** `FileRepairerTest#listsNoTargetWhileAllHoldersAreDown`, `#namesOnlyAbsentServersOfUnavailableFile` and `#boundsTargetsOfFileWithPageThatNoRunningServerHas` fail without the fix.
`#assemblesFileOnNewServerIfDamagedServersAcceptNoCopy` covers the repair that must remain.
