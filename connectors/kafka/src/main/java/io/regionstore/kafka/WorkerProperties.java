package io.regionstore.kafka;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the worker's properties, which are the defaults of a task's consumer and converters. Its
 * {@code WorkerSinkTask} holds them, and the public API does not expose them.
 */
final class WorkerProperties {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerProperties.class);

  private WorkerProperties() {}

  /** Returns null if {@code context} has no accessible worker configuration. */
  static @Nullable AbstractConfig findConfig(SinkTaskContext context) {
    try {
      return (AbstractConfig) readField(readField(context, "sinkTask"), "workerConfig");
    } catch (ReflectiveOperationException | InaccessibleObjectException failure) {
      LOGGER.warn("The task cannot read the worker's properties: {}", failure.toString());
      return null;
    }
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return requireNonNull(field.get(owner));
  }
}
