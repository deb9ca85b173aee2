package io.regionstore.faulttest.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.regionstore.faulttest.history.Event.Interval;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.FileReader;
import java.io.IOException;
import java.io.LineNumberReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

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

  /** Throws {@code INVALID_ARGUMENT} if {@code file} has a malformed line, or no event. */
  public static List<Event> readEvents(Path file) throws IOException {
    ObjectReader eventReader = createMapper().readerFor(Event.class);
    var events = new ArrayList<Event>();
    // ISO 8859-1 preserves the bytes, so the parser reports invalid UTF-8 in its own line.
    try (var lines = new LineNumberReader(new FileReader(file.toFile(), ISO_8859_1))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        try (MappingIterator<Event> values = eventReader.readValues(line.getBytes(ISO_8859_1))) {
          values.readAll(events);
        } catch (IOException parseFailure) {
          throw createFormatError(
              file, "line %d: %s".formatted(lines.getLineNumber(), describeFailure(parseFailure)));
        }
      }
    }
    if (events.isEmpty()) {
      throw createFormatError(file, "it has no events");
    }
    return events;
  }

  private static StoreException createFormatError(Path file, String reason) {
    return new StoreException(
        ErrorCode.INVALID_ARGUMENT, "%s is not a fault-test history: %s".formatted(file, reason));
  }

  /** Jackson's own messages name Java classes and parser features. */
  private static String describeFailure(IOException parseFailure) {
    return switch (parseFailure) {
      case JsonMappingException wrapper when wrapper.getCause() instanceof IOException cause ->
          describeFailure(cause);
      case InvalidTypeIdException invalidType ->
          invalidType.getTypeId() == null
              ? "expected a JSON object with the field 'type'"
              : "unknown type '%s'".formatted(invalidType.getTypeId());
      case UnrecognizedPropertyException unknownField ->
          "unknown field '%s'".formatted(formatFieldPath(unknownField));
      case JsonMappingException mismatch when !mismatch.getPath().isEmpty() ->
          "the field '%s' is missing or has an invalid value".formatted(formatFieldPath(mismatch));
      case InputCoercionException _ -> "a number is out of range";
      case JsonProcessingException syntaxError when syntaxError.getLocation() != null ->
          "invalid or truncated JSON near column " + syntaxError.getLocation().getColumnNr();
      default -> "invalid JSON";
    };
  }

  private static String formatFieldPath(JsonMappingException failure) {
    return failure.getPath().stream()
        .map(step -> Objects.toString(step.getFieldName(), Integer.toString(step.getIndex())))
        .collect(Collectors.joining("."));
  }

  private static ObjectMapper createMapper() {
    return JsonMapper.builder()
        .visibility(PropertyAccessor.ALL, Visibility.NONE)
        .visibility(PropertyAccessor.FIELD, Visibility.ANY)
        .visibility(PropertyAccessor.CREATOR, Visibility.ANY)
        .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
        .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
        .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
        .registerSubtypes(Event.class.getPermittedSubclasses())
        .registerSubtypes(Action.class.getPermittedSubclasses())
        .build();
  }
}
