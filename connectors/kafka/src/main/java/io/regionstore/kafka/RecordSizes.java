package io.regionstore.kafka;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that a buffered record retains, which Connect does not report. */
final class RecordSizes {
  private static final long RECORD_OVERHEAD_BYTES = 768;
  private static final long OBJECT_OVERHEAD_BYTES = 48;

  /** The consumed bytes, their converted form, and the mutation. */
  private static final long COPY_COUNT = 3;

  private RecordSizes() {}

  static long estimateHeapBytes(SinkRecord record) {
    return RECORD_OVERHEAD_BYTES
        + estimateValueBytes(record.key())
        + estimateValueBytes(record.value());
  }

  private static long estimateValueBytes(@Nullable Object value) {
    long sizeBytes = OBJECT_OVERHEAD_BYTES;
    if (value instanceof String text) {
      sizeBytes += COPY_COUNT * text.length();
    } else if (value instanceof Number) {
      sizeBytes += COPY_COUNT * Long.BYTES;
    } else if (value instanceof byte[] bytes) {
      sizeBytes += COPY_COUNT * bytes.length;
    } else if (value instanceof ByteBuffer buffer) {
      sizeBytes += COPY_COUNT * buffer.remaining();
    } else if (value instanceof Struct struct) {
      for (Field field : struct.schema().fields()) {
        sizeBytes += estimateValueBytes(struct.get(field));
      }
    } else if (value instanceof Map<?, ?> map) {
      sizeBytes += estimateValueBytes(map.keySet()) + estimateValueBytes(map.values());
    } else if (value instanceof Collection<?> elements) {
      for (Object element : elements) {
        sizeBytes += estimateValueBytes(element);
      }
    }
    return sizeBytes;
  }
}
