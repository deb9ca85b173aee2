# Three file servers returned to earlier journal disks together, and left a table unreadable

An independent model tester ran three file servers on the mount points of their journals, and then put all real journals back at once. All three started, and a sealed log segment had no replica until one went back.

**Cause.** The [check of a returned disk](file-servers-return-to-old-disks-unchecked.md) required that neither directory belonged to the last disk. The data directory still did, so the start counted as one with a missing part.
That check covered only open segments. Starts on empty journals had the same gap, which a test confirmed.

**Fix.** Directories that together form an earlier disk count as its return. A start with a missing part is also refused if it finds no byte of a sealed segment whose other disks are all lost.

**Rejected.** Refusing every start with a missing part that gives a sealed segment two lost disks: two journal devices that have really failed can be refilled from the third, and a relocated segment is still in the data directory.

**Cost.** Earlier journals return one at a time, like whole disks. The check of a missing part uses names and records, not lengths: it admits a start that has only a relocated prefix, or whose last current peer lagged.
Such a segment is unavailable until a journal returns.

**Tests.** Three cases of `ReturnedJournalTest` failed without the fix, and the others show the starts that stay admitted. The tester's script passes.
