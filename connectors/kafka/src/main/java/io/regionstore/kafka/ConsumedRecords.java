package io.regionstore.kafka;

import java.lang.reflect.Method;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Finds the bytes from which Connect has converted a record. Its {@code InternalSinkRecord} retains
 * them for the dead letter topic, and the public API does not expose them.
 */
final class ConsumedRecords {
  private record Accessors(Method getContext, Method getOriginal) {}

  private static final ClassValue<Optional<Accessors>> ACCESSORS_BY_TYPE =
      new ClassValue<>() {
        @Override
        protected Optional<Accessors> computeValue(Class<?> type) {
          try {
            Method getContext = type.getMethod("context");
            return Optional.of(
                new Accessors(getContext, getContext.getReturnType().getMethod("original")));
          } catch (NoSuchMethodException absent) {
            return Optional.empty();
          }
        }
      };

  private ConsumedRecords() {}

  /** Returns nothing for a record that does not retain its consumed form. */
  @SuppressWarnings("unchecked") // Connect's consumers deserialize to byte arrays.
  static Optional<ConsumerRecord<byte[], byte[]>> findConsumedRecord(SinkRecord record) {
    return ACCESSORS_BY_TYPE
        .get(record.getClass())
        .map(
            accessors -> {
              try {
                return (ConsumerRecord<byte[], byte[]>)
                    accessors.getOriginal.invoke(accessors.getContext.invoke(record));
              } catch (ReflectiveOperationException failure) {
                throw new ConnectException("cannot read the consumed form of a record", failure);
              }
            });
  }
}
