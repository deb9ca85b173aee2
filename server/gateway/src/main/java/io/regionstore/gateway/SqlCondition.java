package io.regionstore.gateway;

import com.google.bigtable.v2.Value;
import com.google.protobuf.Timestamp;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.protocol.KeyRange;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.Map;

/**
 * A bound on the row key or the cell timestamp.
 *
 * @param operator a comparison, or {@link #PREFIX_OPERATOR}
 * @param operand a parameter with its at sign, or text in single quotes
 */
record SqlCondition(boolean isOnKey, String operator, String operand) {
  static final String PREFIX_OPERATOR = "STARTS_WITH";

  private static final byte[] UNBOUNDED = {};

  Scan restrictScan(Scan scan, Map<String, Value> parameters) {
    Value value =
        operand.startsWith("@")
            ? parameters.get(operand.substring(1))
            : Value.newBuilder().setStringValue(operand.substring(1, operand.length() - 1)).build();
    if (value == null) {
      throw Statuses.createInvalidArgument("the parameter " + operand + " has no value");
    }
    if (value.getKindCase() == Value.KindCase.KIND_NOT_SET) {
      return scan.withLimit(0); // A comparison with NULL selects nothing.
    }
    return isOnKey ? restrictKeys(scan, decodeKey(value)) : restrictTimes(scan, decodeTime(value));
  }

  private Scan restrictKeys(Scan scan, byte[] key) {
    byte[] successor = Arrays.copyOf(key, key.length + 1);
    return switch (operator) {
      case ">=" -> scan.withRange(key, UNBOUNDED);
      case ">" -> scan.withRange(successor, UNBOUNDED);
      case "<" -> key.length == 0 ? scan.withLimit(0) : scan.withRange(UNBOUNDED, key);
      case "<=" -> scan.withRange(UNBOUNDED, successor);
      case "=" -> scan.withRange(key, successor);
      default -> scan.withRange(key, KeyRange.computePrefixEnd(key));
    };
  }

  private Scan restrictTimes(Scan scan, Instant time) {
    long floorMicros =
        Math.clamp(time.getEpochSecond(), -1, Long.MAX_VALUE / 1_000_000 - 2) * 1_000_000
            + time.getNano() / 1_000;
    long ceilingMicros = floorMicros + Integer.signum(time.getNano() % 1_000);
    Selection selection = scan.selection;
    long startMicros = selection.startMicros;
    long endMicros = selection.endMicros == 0 ? Long.MAX_VALUE : selection.endMicros;
    if (!operator.startsWith("<")) {
      startMicros = Math.max(startMicros, operator.equals(">") ? floorMicros + 1 : ceilingMicros);
    }
    if (!operator.startsWith(">")) {
      endMicros = Math.min(endMicros, operator.equals("<") ? ceilingMicros : floorMicros + 1);
    }
    return startMicros < endMicros
        ? scan.withSelection(selection.withTimeRange(startMicros, endMicros))
        : scan.withLimit(0);
  }

  private byte[] decodeKey(Value value) {
    if (!value.hasBytesValue() && !value.hasStringValue()) {
      throw Statuses.createInvalidArgument("expected BYTES or STRING for " + operand);
    }
    return (value.hasBytesValue() ? value.getBytesValue() : value.getStringValueBytes())
        .toByteArray();
  }

  private Instant decodeTime(Value value) {
    try {
      Timestamp time = value.getTimestampValue();
      return value.hasTimestampValue()
          ? Instant.ofEpochSecond(time.getSeconds(), time.getNanos())
          : OffsetDateTime.parse(value.getStringValue()).toInstant();
    } catch (DateTimeException | ArithmeticException malformed) {
      throw Statuses.createInvalidArgument(
          "expected a TIMESTAMP, or ISO 8601 text with a UTC offset, for " + operand);
    }
  }
}
