package io.regionstore.spark;

import static io.regionstore.spark.KeyRanges.UNBOUNDED;
import static io.regionstore.spark.KeyRanges.computeSuccessor;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.regionstore.spark.KeyRanges.Range;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.sources.And;
import org.apache.spark.sql.sources.EqualTo;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.GreaterThan;
import org.apache.spark.sql.sources.GreaterThanOrEqual;
import org.apache.spark.sql.sources.In;
import org.apache.spark.sql.sources.LessThan;
import org.apache.spark.sql.sources.LessThanOrEqual;
import org.apache.spark.sql.sources.Or;
import org.apache.spark.sql.sources.StringStartsWith;
import org.jspecify.annotations.Nullable;

/**
 * The keys and the timestamps in [startMicros, endMicros) outside which no row passes a filter.
 * Spark evaluates the filter again, so the bounds may be too wide, but never too narrow.
 */
record ScanBounds(List<Range> keyRanges, long startMicros, long endMicros) {
  static final ScanBounds ALL = new ScanBounds(KeyRanges.ALL, 0, Long.MAX_VALUE);

  /** The limit of docs/limits.md. A scan rejects a longer bound. */
  private static final int MAX_KEY_BYTES = 4096;

  private enum Operator {
    EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    STARTS_WITH
  }

  /** Returns {@link #ALL} if {@code filter} restricts neither the key nor the timestamp. */
  static ScanBounds translateFilter(Filter filter) {
    if (filter instanceof And and) {
      return translateFilter(and.left()).intersectWith(translateFilter(and.right()));
    } else if (filter instanceof Or or) {
      return computeUnion(List.of(translateFilter(or.left()), translateFilter(or.right())));
    } else if (filter instanceof In in) {
      return computeUnion(
          Arrays.stream(in.values())
              .map(value -> translateComparison(in.attribute(), Operator.EQUAL, value))
              .toList());
    } else if (filter instanceof EqualTo equal) {
      return translateComparison(equal.attribute(), Operator.EQUAL, equal.value());
    } else if (filter instanceof GreaterThan greater) {
      return translateComparison(greater.attribute(), Operator.GREATER, greater.value());
    } else if (filter instanceof GreaterThanOrEqual greater) {
      return translateComparison(greater.attribute(), Operator.GREATER_OR_EQUAL, greater.value());
    } else if (filter instanceof LessThan less) {
      return translateComparison(less.attribute(), Operator.LESS, less.value());
    } else if (filter instanceof LessThanOrEqual less) {
      return translateComparison(less.attribute(), Operator.LESS_OR_EQUAL, less.value());
    } else if (filter instanceof StringStartsWith prefix) {
      return translateComparison(prefix.attribute(), Operator.STARTS_WITH, prefix.value());
    }
    return ALL;
  }

  ScanBounds intersectWith(ScanBounds other) {
    return new ScanBounds(
        KeyRanges.intersectEach(keyRanges, other.keyRanges).stream().flatMap(List::stream).toList(),
        Math.max(startMicros, other.startMicros),
        Math.min(endMicros, other.endMicros));
  }

  private static ScanBounds computeUnion(List<ScanBounds> operands) {
    return new ScanBounds(
        KeyRanges.computeUnion(operands.stream().flatMap(bounds -> bounds.keyRanges.stream())),
        operands.stream().mapToLong(ScanBounds::startMicros).min().orElse(0),
        operands.stream().mapToLong(ScanBounds::endMicros).max().orElse(0));
  }

  private static ScanBounds translateComparison(
      String name, Operator operator, @Nullable Object value) {
    if (name.equalsIgnoreCase(Schemas.KEY)) {
      // Spark has replaced the invalid UTF-8 of a literal with U+FFFD, so its bytes are unknown.
      Object key =
          value instanceof String text && text.indexOf(0xfffd) < 0 ? text.getBytes(UTF_8) : value;
      if (key instanceof byte[] bytes && bytes.length > 0 && bytes.length <= MAX_KEY_BYTES) {
        return new ScanBounds(List.of(createKeyRange(operator, bytes)), 0, Long.MAX_VALUE);
      }
    } else if (name.equalsIgnoreCase(Schemas.TIMESTAMP)) {
      Object time = value instanceof Timestamp timestamp ? timestamp.toInstant() : value;
      if (time instanceof Instant instant) {
        return createTimeBounds(
            operator, instant.isBefore(Instant.EPOCH) ? -1 : FieldCodec.convertToMicros(instant));
      } else if (time instanceof Long micros) {
        return createTimeBounds(operator, micros);
      }
    }
    return ALL;
  }

  private static Range createKeyRange(Operator operator, byte[] key) {
    return switch (operator) {
      case EQUAL -> new Range(key, computeSuccessor(key));
      case GREATER -> new Range(computeSuccessor(key), UNBOUNDED);
      case GREATER_OR_EQUAL -> new Range(key, UNBOUNDED);
      case LESS -> new Range(UNBOUNDED, key);
      case LESS_OR_EQUAL -> new Range(UNBOUNDED, computeSuccessor(key));
      case STARTS_WITH -> new Range(key, KeyRanges.computePrefixEnd(key));
    };
  }

  private static ScanBounds createTimeBounds(Operator operator, long micros) {
    // No cell has the timestamp Long.MAX_VALUE.
    long nextMicros = micros == Long.MAX_VALUE ? micros : micros + 1;
    return switch (operator) {
      case EQUAL -> new ScanBounds(KeyRanges.ALL, micros, nextMicros);
      case GREATER -> new ScanBounds(KeyRanges.ALL, nextMicros, Long.MAX_VALUE);
      case GREATER_OR_EQUAL -> new ScanBounds(KeyRanges.ALL, micros, Long.MAX_VALUE);
      case LESS -> new ScanBounds(KeyRanges.ALL, 0, micros);
      case LESS_OR_EQUAL -> new ScanBounds(KeyRanges.ALL, 0, nextMicros);
      case STARTS_WITH -> ALL;
    };
  }
}
