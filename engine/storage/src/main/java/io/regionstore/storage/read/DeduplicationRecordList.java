package io.regionstore.storage.read;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeIndex;
import io.regionstore.storage.row.DeduplicationKeys;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A copy of the deduplication records of one key range, in the order of their source. */
public final class DeduplicationRecordList {
  private static final int MAX_COPIED_RESULT_BYTES = 64;

  /**
   * For each deduplication record its key, and then either 0 and its result, or the number of a
   * large result.
   */
  private final ByteWriter entries = new ByteWriter(0);

  /** Views of the memtable, because the results of appends can fill most of it. */
  private final List<Slice> largeResults = new ArrayList<>();

  private final KeyRange range;

  private DeduplicationRecordList(KeyRange range) {
    this.range = range;
  }

  /** Divides {@code deduplicationRecords} among ranges that are disjoint and in key order. */
  public static List<DeduplicationRecordList> partition(
      SourceCursor deduplicationRecords, List<KeyRange> ranges) {
    var index =
        new RangeIndex<>(
            ranges.stream().map(DeduplicationRecordList::new).toList(), list -> list.range);
    var result = new ValueCapture();
    while (deduplicationRecords.advance() == SourceCursor.Step.ENTRY) {
      Slice rowKey = DeduplicationKeys.getRowKey(deduplicationRecords.key);
      DeduplicationRecordList list =
          index.find(rowKey.getArray(), rowKey.getOffset(), rowKey.getLength());
      if (list != null) {
        deduplicationRecords.emitValues(result);
        list.addDeduplicationRecord(deduplicationRecords.key, result.value);
      }
    }
    return index.getValues();
  }

  private void addDeduplicationRecord(Slice deduplicationKey, Slice result) {
    deduplicationKey.writeField(entries);
    if (result.getLength() <= MAX_COPIED_RESULT_BYTES) {
      entries.writeVarint(0);
      result.writeField(entries);
    } else {
      largeResults.add(result.copyView());
      entries.writeVarint(largeResults.size());
    }
  }

  /** Returns the records, except those whose key meets {@code isCompleted} when it is reached. */
  public SourceCursor openCursor(Predicate<Slice> isCompleted) {
    var reader = new ByteReader();
    reader.reset(entries.getArray(), 0, entries.getLength());
    return new SourceCursor() {
      @Override
      public Step advance() {
        while (reader.hasRemaining()) {
          readRecord();
          if (!isCompleted.test(key)) {
            return Step.ENTRY;
          }
        }
        return Step.END;
      }

      private void readRecord() {
        key.readField(reader);
        int largeResultNumber = reader.readVarint();
        if (largeResultNumber == 0) {
          value.readField(reader);
        } else {
          Slice result = largeResults.get(largeResultNumber - 1);
          value.set(result.getArray(), result.getOffset(), result.getLength());
        }
      }

      @Override
      public void emitValues(ValueSink sink) {
        sink.addOlderValue(value, null);
      }
    };
  }
}
