package io.regionstore.gateway;

import static io.regionstore.runtime.StoreException.checkArgument;

import com.google.bigtable.v2.RowFilter;
import java.util.List;

/** Converts Bigtable's filters, with the rules that Bigtable adds to those of the Java client. */
final class FilterMessages {
  private FilterMessages() {}

  static io.regionstore.client.RowFilter decodeFilter(RowFilter filter) {
    checkFilter(filter);
    return io.regionstore.client.RowFilter.parseBigtableFilter(filter.toByteArray());
  }

  /** The protobuf parser has bounded the depth of {@code filter}. */
  private static void checkFilter(RowFilter filter) {
    switch (filter.getFilterCase()) {
      case CHAIN -> checkOperands(filter.getChain().getFiltersList());
      case INTERLEAVE -> checkOperands(filter.getInterleave().getFiltersList());
      case CONDITION -> {
        checkFilter(filter.getCondition().getPredicateFilter());
        checkFilter(filter.getCondition().getTrueFilter());
        checkFilter(filter.getCondition().getFalseFilter());
      }
      case ROW_KEY_REGEX_FILTER ->
          checkArgument(!filter.getRowKeyRegexFilter().isEmpty(), "row_key_regex_filter is empty");
      case FAMILY_NAME_REGEX_FILTER ->
          checkArgument(
              !filter.getFamilyNameRegexFilter().contains(":"),
              "family_name_regex_filter must not contain ':'");
      case ROW_SAMPLE_FILTER ->
          checkArgument(
              filter.getRowSampleFilter() > 0 && filter.getRowSampleFilter() < 1,
              "row_sample_filter must be above 0 and below 1, got " + filter.getRowSampleFilter());
      case CELLS_PER_ROW_LIMIT_FILTER ->
          checkPositive("cells_per_row_limit_filter", filter.getCellsPerRowLimitFilter());
      case CELLS_PER_COLUMN_LIMIT_FILTER ->
          checkPositive("cells_per_column_limit_filter", filter.getCellsPerColumnLimitFilter());
      default -> {}
    }
  }

  private static void checkOperands(List<RowFilter> operands) {
    checkArgument(!operands.isEmpty(), "a chain or interleave has no filters");
    operands.forEach(FilterMessages::checkFilter);
  }

  private static void checkPositive(String fieldName, int value) {
    if (value <= 0) {
      throw Statuses.createInvalidArgument(fieldName + " must be positive, got " + value);
    }
  }
}
