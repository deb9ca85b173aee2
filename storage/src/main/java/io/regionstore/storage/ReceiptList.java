package io.regionstore.storage;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteWriter;
import java.util.List;

/** A copy of the receipts of one key range, in the order of their source. */
final class ReceiptList {
  private final ByteWriter entries = new ByteWriter(0);

  /** Divides {@code receipts} among ranges that are disjoint and in key order. */
  static List<ReceiptList> partition(SourceCursor receipts, List<KeyBounds> ranges) {
    List<ReceiptList> lists = ranges.stream().map(_ -> new ReceiptList()).toList();
    byte[][] startKeys = ranges.stream().map(KeyBounds::start).toArray(byte[][]::new);
    while (receipts.advance() == SourceCursor.Step.ENTRY) {
      Slice rowKey = ReceiptKeys.getRowKey(receipts.key);
      int index = findFloorIndex(startKeys, rowKey);
      if (ranges.get(index).contains(rowKey)) {
        ByteWriter output = lists.get(index).entries;
        receipts.key.writeField(output);
        receipts.emitValues((result, _) -> result.writeField(output));
      }
    }
    return lists;
  }

  SourceCursor openCursor() {
    var reader = new ByteReader();
    reader.reset(entries.getArray(), 0, entries.getLength());
    return new SourceCursor() {
      @Override
      Step advance() {
        if (!reader.hasRemaining()) {
          return Step.END;
        }
        key.readField(reader);
        value.readField(reader);
        return Step.ENTRY;
      }

      @Override
      void emitValues(ValueSink sink) {
        sink.addOlderValue(value, null);
      }
    };
  }

  /** Returns the index of the last start key at or below {@code key}, or 0. */
  private static int findFloorIndex(byte[][] startKeys, Slice key) {
    int low = 0;
    int high = startKeys.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (key.compareTo(startKeys[middle]) >= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
