package io.regionstore.faulttest.history;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.regionstore.faulttest.history.Event.Interval;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** The events of one run, on one clock. Thread-safe. Its file has one JSON object per event. */
public final class History {
  private final LongSupplier clockNanos;
  private final long originNanos;
  // Guarded by this.
  private final List<Event> events = new ArrayList<>();

  /** {@code clockNanos} is monotonic, and the same for all clients. */
  public History(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    this.originNanos = clockNanos.getAsLong();
  }

  /** Returns the time since this history was created. */
  public long getNanos() {
    return clockNanos.getAsLong() - originNanos;
  }

  public Interval measureSince(long startNanos) {
    return new Interval(startNanos, getNanos());
  }

  public synchronized void add(Event event) {
    events.add(event);
  }

  public void addAnomaly(String description) {
    add(new Event.Anomaly(measureSince(getNanos()), description));
  }

  public synchronized List<Event> getEvents() {
    return List.copyOf(events);
  }

  /** Returns the {@code events} of one type, in their order. */
  public static <T extends Event> List<T> selectEvents(List<Event> events, Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  public static void writeEvents(List<Event> events, Path file) throws IOException {
    try (SequenceWriter writer =
        createMapper()
            .writerFor(Event.class)
            .withRootValueSeparator("\n")
            .writeValues(file.toFile())) {
      writer.writeAll(events);
    }
  }

  public static List<Event> readEvents(Path file) throws IOException {
    try (MappingIterator<Event> reader =
        createMapper().readerFor(Event.class).readValues(file.toFile())) {
      return reader.readAll();
    }
  }

  private static ObjectMapper createMapper() {
    return JsonMapper.builder()
        .visibility(PropertyAccessor.ALL, Visibility.NONE)
        .visibility(PropertyAccessor.FIELD, Visibility.ANY)
        .visibility(PropertyAccessor.CREATOR, Visibility.ANY)
        .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
        .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
        .registerSubtypes(Event.class.getPermittedSubclasses())
        .registerSubtypes(Action.class.getPermittedSubclasses())
        .build();
  }
}
