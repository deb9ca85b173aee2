package io.regionstore.client.internal.core;

import io.regionstore.client.InvalidRequestException;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.Limits;
import io.regionstore.runtime.StoreException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Checks the arguments of the public API. Throws {@link InvalidRequestException}. */
public final class Arguments {
  /** An estimate of the heap that an operation takes beside its key and values. */
  public static final int OPERATION_OVERHEAD_BYTES = 200;

  private Arguments() {}

  /** Returns [startKey, endKey). The extra byte admits the successor of the longest key. */
  public static KeyRange copyRange(byte[] startKey, byte[] endKey) {
    checkLength("start key", startKey.length, Limits.MAX_KEY_BYTES + 1);
    checkLength("end key", endKey.length, Limits.MAX_KEY_BYTES + 1);
    KeyRange range = KeyRange.copyOf(startKey, endKey);
    if (endKey.length > 0 && Arrays.compareUnsigned(startKey, endKey) > 0) {
      throw new InvalidRequestException(
          "the start key of %s is above its end key; every range, also that of a reverse scan, starts at the lower key"
              .formatted(range));
    }
    return range;
  }

  public static byte[] encodeUtf8(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  /** Returns a copy of {@code key}, so that the caller may reuse the array. */
  public static byte[] copyKey(byte[] key) {
    runCheck(() -> Limits.checkKeyLength(key.length));
    return key.clone();
  }

  public static void checkQualifier(byte[] qualifier) {
    checkLength("qualifier", qualifier.length, Limits.MAX_QUALIFIER_BYTES);
  }

  public static void checkValue(byte[] value) {
    checkLength("value", value.length, Limits.MAX_VALUE_BYTES);
  }

  public static void checkLength(String subject, long length, int maxLength) {
    runCheck(() -> Limits.checkLength(subject, length, maxLength));
  }

  /** Runs a check that the client shares with the servers. */
  public static void runCheck(Runnable check) {
    try {
      check.run();
    } catch (StoreException violation) {
      throw new InvalidRequestException(String.valueOf(violation.getMessage()));
    }
  }

  public static void checkRange(String parameter, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new InvalidRequestException(
          "%s is %d, expected %d to %d".formatted(parameter, value, minimum, maximum));
    }
  }

  public static void checkTimeRange(long startMicros, long endMicros) {
    if (startMicros < 0 || endMicros <= startMicros) {
      throw new InvalidRequestException(
          "expected 0 <= startMicros < endMicros, got startMicros=%d and endMicros=%d"
              .formatted(startMicros, endMicros));
    }
  }

  /** Returns an immutable list in constant time. {@code elements} must be immutable too. */
  public static <T> List<T> appendElement(List<T> elements, T element) {
    return elements.isEmpty() ? List.of(element) : new AppendedList<>(elements, element);
  }
}
