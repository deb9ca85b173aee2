# With full file servers, reads, `check` and `table drop --purge` hung

An independent model tester imported until three small disks were full. None of the three commands then returned, so the table could not be dropped to free space.

**Cause.** One threshold rejected every log's appends and new segments. A rejected append closed its segment, and read barriers had none left. The master's log stopped at the same point.

**Fix.** `LogSpace` has three thresholds: for the admission of writes, for region servers' appends, and for the master's. Admission comes first because a read
waits until the rows that it saw are durable. It counts pending bytes, and a writer probes more often as a disk fills. An empty segment needs no space, and a log holds
its appends instead of losing the segment. A log without space also leaves a segment whose entries are all released, which is how a purge frees unflushed rows.
The journal starts no relocation that would fill the disk.

**Cost.** A comparison per write request, and up to one probe per append on a nearly full disk.

**What remains.** If another program fills the disks, or one write exceeds 1/8 of the reserve, admitted writes can wait for space, and so do reads of their rows.
With no byte left a purge waits too. Rows of other tables can pin a log until there is space to flush them.

**Test.** `FullFileServersTest` failed before the fix.
