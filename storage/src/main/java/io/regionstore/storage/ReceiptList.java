package io.regionstore.storage;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeIndex;
import java.util.List;

/** A copy of the receipts of one key range, in the order of their source. */
final class ReceiptList {
  private final ByteWriter entries = new ByteWriter(0);
  private final KeyRange range;

  private ReceiptList(KeyRange range) {
    this.range = range;
  }

  /** Divides {@code receipts} among ranges that are disjoint and in key order. */
  static List<ReceiptList> partition(SourceCursor receipts, List<KeyRange> ranges) {
    var index =
        new RangeIndex<>(ranges.stream().map(ReceiptList::new).toList(), list -> list.range);
    while (receipts.advance() == SourceCursor.Step.ENTRY) {
      Slice rowKey = ReceiptKeys.getRowKey(receipts.key);
      ReceiptList list = index.find(rowKey.getArray(), rowKey.getOffset(), rowKey.getLength());
      if (list != null) {
        ByteWriter output = list.entries;
        receipts.key.writeField(output);
        receipts.emitValues((result, _) -> result.writeField(output));
      }
    }
    return index.getValues();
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
}
