# Metadata commits

**Problem.** Commits must be validated serially, must not wait for one another's fsync, and must not
let anyone act on a state that a crash can undo.

**Options for writing.**

1. One log append per commit, several in flight. The region host may refuse a write under
   backpressure, and a later commit that was validated against the refused one could then become
   durable alone. Rejected on that argument; not built.
2. Group commit: one write in flight, and everything that arrives meanwhile forms the next. A refused
   write is simply repeated. A commit waits for at most two log writes. Chosen. It also suits the root
   record, whose CAS cannot be pipelined, so `MetadataStore`, `CommitRules` and `GarbageCollector` serve
   both. Its share of the split stall on real disks has not been measured.

**Barring.** A dead server could have kept a row with a flag. Instead its row is removed, and an id
at or below the counter with no row is barred. Nothing is left to clean up, and the bar cannot be lost.

**Removing one rule at a time**, in the simulation:

| removed | test that failed |
| --- | --- |
| Listeners wait for durability | `deletesNothingWhileGarbageRowIsNotDurable` |
| The read barrier | `replacesPausedMasterWithinTwoSecondsAndDemotesIt` |
| The sweep requires a barred creator | four of the six tests of `GarbageCollectionTest` |
| The epoch rises before a journal record is deleted | `raisesEpochBeforeDeletingStaleJournalRecordOfLiveOwner` |
| The fence before a takeover | all three server recovery tests, because replay refuses an open log |

**Wrong guess.** A test expected every unreferenced file to be collected while its creator lives. With
2% of coordination calls failing, one unsealed store file stayed in the catalog, probably from a
creation with an unknown outcome. No commit abandons such a file, so it stays until its creator is barred.
