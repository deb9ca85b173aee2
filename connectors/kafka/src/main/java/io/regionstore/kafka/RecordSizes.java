package io.regionstore.kafka;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.header.Header;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that a buffered record retains, which Connect does not report. */
final class RecordSizes {
  private static final long RECORD_OVERHEAD_BYTES = 768;
  private static final long OBJECT_OVERHEAD_BYTES = 48;

  /** The converted form, and the mutation. */
  private static final long COPY_COUNT = 2;

  private RecordSizes() {}

  static long estimateHeapBytes(SinkRecord record) {
    long sizeBytes =
        RECORD_OVERHEAD_BYTES
            + estimateValueBytes(record.key())
            + estimateValueBytes(record.value());
    for (Header header : record.headers()) {
      sizeBytes += estimateValueBytes(header.key()) + estimateValueBytes(header.value());
    }
    return sizeBytes
        + ConsumedRecords.findConsumedRecord(record)
            .map(RecordSizes::countConsumedBytes)
            .orElse(0L);
  }

  /** These stay reachable whatever a transformation has removed. */
  private static long countConsumedBytes(ConsumerRecord<byte[], byte[]> consumed) {
    long sizeBytes = getLength(consumed.key()) + getLength(consumed.value());
    for (var header : consumed.headers()) {
      sizeBytes += OBJECT_OVERHEAD_BYTES + header.key().length() + getLength(header.value());
    }
    return sizeBytes;
  }

  private static long getLength(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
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
