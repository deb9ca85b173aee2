package io.regionstore.protocol;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.regex.Pattern;

/** The rules for a valid {@link FilterExpression}. Only a region server parses its patterns. */
public final class FilterRules {
  private static final int MAX_EXPRESSION_BYTES = 20_480;
  private static final int MAX_DEPTH = 20;
  private static final Pattern LABEL = Pattern.compile("[a-z0-9-]{1,15}");

  private FilterRules() {}

  /** Throws {@code INVALID_ARGUMENT} if {@code expression} breaks a rule. */
  public static void checkExpression(FilterExpression expression) {
    checkNode(expression, 0, /* isInCondition= */ false);
    Limits.checkLength("row filter", expression.getSerializedSize(), MAX_EXPRESSION_BYTES);
  }

  /** Returns whether the output of {@code node} can have a label. */
  private static boolean checkNode(FilterExpression node, int depth, boolean isInCondition) {
    checkRule(depth <= MAX_DEPTH, node, "is nested deeper than " + MAX_DEPTH);
    checkRule(node.getUnknownFields().asMap().isEmpty(), node, "has an unknown field");
    switch (node.getKindCase()) {
      case CHAIN -> {
        int labelCount = checkOperands(node.getChain().getOperandsList(), depth, isInCondition);
        checkRule(labelCount <= 1, node, "has more than one operand that applies a label");
        return labelCount > 0;
      }
      case INTERLEAVE -> {
        return checkOperands(node.getInterleave().getOperandsList(), depth, isInCondition) > 0;
      }
      case CONDITION -> {
        FilterCondition condition = node.getCondition();
        checkNode(condition.getPredicate(), depth + 1, /* isInCondition= */ true);
        var branches = List.of(condition.getIfTrue(), condition.getIfFalse());
        return checkOperands(branches, depth, /* isInCondition= */ true) > 0;
      }
      case SINK ->
          checkRule(node.getSink() && !isInCondition, node, "is false, or is inside a condition");
      case PASS_ALL, BLOCK_ALL, STRIP_VALUE ->
          checkRule(
              node.getPassAll() || node.getBlockAll() || node.getStripValue(), node, "is false");
      case ROW_CELL_OFFSET, ROW_CELL_LIMIT, COLUMN_CELL_LIMIT ->
          checkRule(
              node.getRowCellOffset() >= 0
                  && node.getRowCellLimit() >= 0
                  && node.getColumnCellLimit() >= 0,
              node,
              "has a negative count");
      case SAMPLE_PROBABILITY ->
          checkRule(
              node.getSampleProbability() >= 0 && node.getSampleProbability() <= 1,
              node,
              "is not between 0 and 1");
      case TIME_RANGE ->
          checkRule(
              node.getTimeRange().getStartMicros() >= 0 && node.getTimeRange().getEndMicros() >= 0,
              node,
              "has a negative timestamp");
      case LABEL ->
          checkRule(LABEL.matcher(node.getLabel()).matches(), node, "does not match " + LABEL);
      case KEY_PATTERN,
          FAMILY_PATTERN,
          QUALIFIER_PATTERN,
          VALUE_PATTERN,
          COLUMN_RANGE,
          VALUE_RANGE,
          VALUE_BITMASK,
          KIND_NOT_SET -> {}
    }
    return node.hasLabel();
  }

  /** Returns the number of operands whose output can have a label. */
  private static int checkOperands(
      List<FilterExpression> operands, int depth, boolean isInCondition) {
    int labelCount = 0;
    for (FilterExpression operand : operands) {
      labelCount += checkNode(operand, depth + 1, isInCondition) ? 1 : 0;
    }
    return labelCount;
  }

  private static void checkRule(boolean isMet, FilterExpression node, String violation) {
    if (!isMet) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "invalid row filter: the node of kind %s %s".formatted(node.getKindCase(), violation));
    }
  }
}
