# Removing a line from the host list made intact disks count as lost

An independent model tester removed a host from the list of `deploy/start-host`, and then killed and started all processes. Later hosts started empty file
servers under their predecessors' names. No master became active again, even with the old list.

**Cause.** Names follow the line number. A start on an empty directory also overwrote the only record of the name's disk, so the original counted as old when it returned.
Unmounted data disks had the same effect.

**Fix.** The script refuses a host whose directory has processes of another number. A server's record keeps its replaced disks, each with its last disk epoch and its
incarnations (`DiskHistory`). A replica accepts appends only in the incarnation that created it, so a disk that returns unchanged is current for exactly those.

**Cost.** Up to 16 replaced disks per server record.

**What remains.** A disk that 0.2.0 has already replaced stays old, since its id and epoch were overwritten.

**Tests.** `WrongStartTest.countsReturnedDisksAsCurrentAfterStartsOnEmptyOnes` and `scripts/test-start-host` failed before the fix.
