# An undrop beside a drop restores an earlier table of that name

**Found by** an independent model tester, on real processes, with no fault. A table had been dropped and created again. During its second drop, another client repeated `undropTable` until it succeeded. 6 of 20 such calls restored the first table, and 12 of 20 under 0.4.0. The second table's undo snapshot remained.

**Cause.** The client lists the snapshots, and clones the newest in a second call. The drop committed between the two.

**Fix.** The master rejects an undrop whose snapshot is not that of the name's latest drop, also from older clients. The error is "already exists", which was true when the call chose the snapshot.

**Cost.** One pass over the snapshots in each undrop.

**Test.** `UndoTest#undropThatPrecedesDropRestoresNoEarlierTable`, with the mutant `undrop-latest-drop`.
