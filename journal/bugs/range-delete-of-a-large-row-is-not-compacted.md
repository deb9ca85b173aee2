# A range delete of one large row starts no compaction

An independent model tester deleted the range of one row of 8 MiB, which was 97% of its region. The region's size was unchanged after 60 s.

**Cause.** The size of a range is estimated from the file offsets of its first row and of the next row. A large value precedes the data block of its row,
so it counted for the previous range.

**Fix.** `FileCursor.estimateFileOffset` counts the rows of such a block from the start of the value. That also corrects the sizes of the daughters of a split.

**What remains.** A range tombstone that an earlier version stored keeps its estimate, and is compacted within 24 hours.

**Test.** `LargeRowTest#attributesALargeValueToTheRangeOfItsRow`.
