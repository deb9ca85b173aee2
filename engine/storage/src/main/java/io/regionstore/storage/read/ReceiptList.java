package io.regionstore.storage.read;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeIndex;
import io.regionstore.storage.row.ReceiptKeys;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.List;

/** A copy of the receipts of one key range, in the order of their source. */
public final class ReceiptList {
  private static final int MAX_COPIED_RESULT_BYTES = 64;

  /**
   * For each receipt its key, and then either 0 and its result, or the number of a large result.
   */
  private final ByteWriter entries = new ByteWriter(0);

  /** Views of the memtable, because the results of appends can fill most of it. */
  private final List<Slice> largeResults = new ArrayList<>();

  private final KeyRange range;

  private ReceiptList(KeyRange range) {
    this.range = range;
  }

  /** Divides {@code receipts} among ranges that are disjoint and in key order. */
  public static List<ReceiptList> partition(SourceCursor receipts, List<KeyRange> ranges) {
    var index =
        new RangeIndex<>(ranges.stream().map(ReceiptList::new).toList(), list -> list.range);
    var result = new ValueCapture();
    while (receipts.advance() == SourceCursor.Step.ENTRY) {
      Slice rowKey = ReceiptKeys.getRowKey(receipts.key);
      ReceiptList list = index.find(rowKey.getArray(), rowKey.getOffset(), rowKey.getLength());
      if (list != null) {
        receipts.emitValues(result);
        list.addReceipt(receipts.key, result.value);
      }
    }
    return index.getValues();
  }

  private void addReceipt(Slice receiptKey, Slice result) {
    receiptKey.writeField(entries);
    if (result.getLength() <= MAX_COPIED_RESULT_BYTES) {
      entries.writeVarint(0);
      result.writeField(entries);
    } else {
      largeResults.add(result.copyView());
      entries.writeVarint(largeResults.size());
    }
  }

  public SourceCursor openCursor() {
    var reader = new ByteReader();
    reader.reset(entries.getArray(), 0, entries.getLength());
    return new SourceCursor() {
      @Override
      public Step advance() {
        if (!reader.hasRemaining()) {
          return Step.END;
        }
        key.readField(reader);
        int largeResultNumber = reader.readVarint();
        if (largeResultNumber == 0) {
          value.readField(reader);
        } else {
          Slice result = largeResults.get(largeResultNumber - 1);
          value.set(result.getArray(), result.getOffset(), result.getLength());
        }
        return Step.ENTRY;
      }

      @Override
      public void emitValues(ValueSink sink) {
        sink.addOlderValue(value, null);
      }
    };
  }
}
