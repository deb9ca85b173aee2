# The Kafka sink mixes two records with the same key and timestamp

**Open. Found by** an independent model tester, on real processes.

**How it showed.** `{driver: Kim, fault: E1}` was followed by `{driver: Ada, fault: null}`, with the same key and time. The row was `driver=Ada, fault=E1`, although the guide said that only one such record is kept.

**Cause.** A record sets its own cells, and a null or absent field writes nothing. So the last value wins for each column.

**Not built.** A delete of each null field's version would cover no absent field, and would end the promise that the sink never deletes. A delete of the family's cells at that timestamp would cover both. But it would erase the columns of other topics and programs that share the row, and of records that each carry a part of a reading. The sink cannot tell those from a correction, so it keeps the data. The guide now describes the merge.

**Test.** `SinkTaskTest#keepsNoFieldOfEarlierRecordWithSameKeyAndTimestamp` is the expected failure.
