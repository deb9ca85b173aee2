package io.regionstore.storage.job;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.read.ValueSink;

/** Iterates over a buffer of rows in key order. Each is a key field and a delta field. */
public final class SortedRowCursor extends SourceCursor {
  private final ByteReader reader = new ByteReader();

  public SortedRowCursor(ByteWriter rows) {
    reader.reset(rows.getArray(), 0, rows.getLength());
  }

  @Override
  public Step advance() {
    if (!reader.hasRemaining()) {
      return Step.END;
    }
    key.readField(reader);
    value.readField(reader);
    return Step.ENTRY;
  }

  @Override
  public void emitValues(ValueSink sink) {
    sink.addOlderValue(value, /* cellIndex= */ null);
  }
}
