package io.regionstore.faulttest.history;

import java.util.List;
import java.util.stream.Stream;

/**
 * The content of one workload row. A number that is 0 represents an absent cell.
 *
 * @param value the last value that was put
 * @param versions the last values that were put, newest first, as another family holds them
 * @param counter the sum of the increments
 * @param text the concatenation of the appends
 */
public record RowState(long value, List<Long> versions, long counter, String text) {
  static final int MAX_VERSIONS = 3;
  static final RowState ABSENT = new RowState(0, List.of(), 0, "");

  RowState applyPut(long newValue) {
    return new RowState(
        newValue,
        Stream.concat(Stream.of(newValue), versions.stream()).limit(MAX_VERSIONS).toList(),
        counter,
        text);
  }
}
