package io.regionstore.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.regionstore.client.internal.core.Arguments;
import io.regionstore.protocol.FilterColumnRange;
import io.regionstore.protocol.FilterCondition;
import io.regionstore.protocol.FilterExpression;
import io.regionstore.protocol.FilterList;
import io.regionstore.protocol.FilterTimeRange;
import io.regionstore.protocol.FilterValueRange;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * A function from the cells of one row to a list of cells, which the region server evaluates. The
 * semantics are those of Cloud Bigtable's {@code RowFilter}. Immutable.
 *
 * <p>A pattern has RE2 syntax, and must match the whole key, name or value. It matches bytes:
 * {@code .} is any byte but a newline, and {@code \C} is any byte.
 */
public final class RowFilter {
  public static final RowFilter PASS_ALL =
      new RowFilter(FilterExpression.newBuilder().setPassAll(true));
  public static final RowFilter BLOCK_ALL =
      new RowFilter(FilterExpression.newBuilder().setBlockAll(true));

  /** Replaces each value with an empty one. */
  public static final RowFilter STRIP_VALUES =
      new RowFilter(FilterExpression.newBuilder().setStripValue(true));

  /** Sends its input straight to the result of the read. Not allowed within a condition. */
  public static final RowFilter SINK = new RowFilter(FilterExpression.newBuilder().setSink(true));

  @InternalApi public final FilterExpression expression;

  private RowFilter(FilterExpression.Builder expression) {
    this.expression = expression.build();
  }

  /** Parses the protobuf encoding of a {@code google.bigtable.v2.RowFilter}. */
  public static RowFilter parseBigtableFilter(byte[] encoding) {
    try {
      return new RowFilter(FilterExpression.newBuilder().mergeFrom(encoding));
    } catch (InvalidProtocolBufferException malformed) {
      throw new InvalidRequestException("invalid row filter: " + malformed.getMessage());
    }
  }

  /** Passes the output of each filter to the next. */
  public static RowFilter chain(RowFilter... filters) {
    return new RowFilter(FilterExpression.newBuilder().setChain(encodeOperands(filters)));
  }

  /** Merges the outputs of all filters in cell order, and keeps duplicates. */
  public static RowFilter interleave(RowFilter... filters) {
    return new RowFilter(FilterExpression.newBuilder().setInterleave(encodeOperands(filters)));
  }

  /** Applies {@code ifTrue} if {@code predicate} outputs a cell, and otherwise {@code ifFalse}. */
  public static RowFilter branchOn(RowFilter predicate, RowFilter ifTrue, RowFilter ifFalse) {
    var condition =
        FilterCondition.newBuilder()
            .setPredicate(predicate.expression)
            .setIfTrue(ifTrue.expression)
            .setIfFalse(ifFalse.expression);
    return new RowFilter(FilterExpression.newBuilder().setCondition(condition));
  }

  public static RowFilter matchKey(String pattern) {
    return new RowFilter(
        FilterExpression.newBuilder().setKeyPattern(ByteString.copyFromUtf8(pattern)));
  }

  public static RowFilter matchFamily(String pattern) {
    return new RowFilter(
        FilterExpression.newBuilder().setFamilyPattern(ByteString.copyFromUtf8(pattern)));
  }

  public static RowFilter matchQualifier(String pattern) {
    return new RowFilter(
        FilterExpression.newBuilder().setQualifierPattern(ByteString.copyFromUtf8(pattern)));
  }

  public static RowFilter matchValue(String pattern) {
    return new RowFilter(
        FilterExpression.newBuilder().setValuePattern(ByteString.copyFromUtf8(pattern)));
  }

  /** Returns the pattern that matches exactly {@code bytes}. */
  public static String quoteBytes(byte[] bytes) {
    return HexFormat.of().withPrefix("\\x").formatHex(bytes);
  }

  /** Passes each row with {@code probability}. */
  public static RowFilter sampleRows(double probability) {
    return new RowFilter(FilterExpression.newBuilder().setSampleProbability(probability));
  }

  /** Passes the cells of a family with qualifiers in [start, end). An empty end is unbounded. */
  public static RowFilter selectColumnRange(String family, byte[] start, byte[] end) {
    var range =
        FilterColumnRange.newBuilder().setFamily(family).setStartClosed(ByteString.copyFrom(start));
    return new RowFilter(
        FilterExpression.newBuilder()
            .setColumnRange(end.length == 0 ? range : range.setEndOpen(ByteString.copyFrom(end))));
  }

  /** Passes the cells with values in [start, end). An empty end is unbounded. */
  public static RowFilter selectValueRange(byte[] start, byte[] end) {
    var range = FilterValueRange.newBuilder().setStartClosed(ByteString.copyFrom(start));
    return new RowFilter(
        FilterExpression.newBuilder()
            .setValueRange(end.length == 0 ? range : range.setEndOpen(ByteString.copyFrom(end))));
  }

  /** Passes the cells with timestamps in [startMicros, endMicros). */
  public static RowFilter selectTimeRange(long startMicros, long endMicros) {
    Arguments.checkTimeRange(startMicros, endMicros);
    var range = FilterTimeRange.newBuilder().setStartMicros(startMicros).setEndMicros(endMicros);
    return new RowFilter(FilterExpression.newBuilder().setTimeRange(range));
  }

  /** Drops the first {@code cellCount} cells of each row. */
  public static RowFilter skipCellsPerRow(int cellCount) {
    return new RowFilter(FilterExpression.newBuilder().setRowCellOffset(cellCount));
  }

  /** Passes the first {@code cellCount} cells of each row. */
  public static RowFilter limitCellsPerRow(int cellCount) {
    return new RowFilter(FilterExpression.newBuilder().setRowCellLimit(cellCount));
  }

  /** Passes the first {@code cellCount} cells of each column, which are its newest. */
  public static RowFilter limitCellsPerColumn(int cellCount) {
    return new RowFilter(FilterExpression.newBuilder().setColumnCellLimit(cellCount));
  }

  /** Sets {@link Cell#label}: 1 to 15 lower-case letters, digits or hyphens, once per chain. */
  public static RowFilter applyLabel(String label) {
    return new RowFilter(FilterExpression.newBuilder().setLabel(label));
  }

  private static FilterList encodeOperands(RowFilter... filters) {
    return FilterList.newBuilder()
        .addAllOperands(Arrays.stream(filters).map(filter -> filter.expression).toList())
        .build();
  }
}
