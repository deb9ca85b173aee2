# A discarded stream stays on the disks if the stream is enabled again at once

**Found by** an independent model tester, on real processes.

**How it showed.** A program disabled a stream, flushed, and enabled it again. In 5 of 5 tables, a change file kept the deleted value.

**Cause.** A check once a second discarded the files only while the retention was 0.

**Fix.** It also discards the files and range deletes of earlier streams. They do not raise the expired position, because no valid cursor reads them.

**Cost.** None.

**Tests.** `StreamHistoryTest#discardsFilesOfDisabledStreamAfterItIsEnabledAgain`.
