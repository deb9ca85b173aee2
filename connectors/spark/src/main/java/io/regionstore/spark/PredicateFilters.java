package io.regionstore.spark;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.catalyst.CatalystTypeConverters;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.Literal;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.sources.AlwaysTrue;
import org.apache.spark.sql.sources.And;
import org.apache.spark.sql.sources.EqualTo;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.GreaterThan;
import org.apache.spark.sql.sources.GreaterThanOrEqual;
import org.apache.spark.sql.sources.In;
import org.apache.spark.sql.sources.IsNotNull;
import org.apache.spark.sql.sources.LessThan;
import org.apache.spark.sql.sources.LessThanOrEqual;
import org.apache.spark.sql.sources.Or;
import org.apache.spark.sql.sources.StringStartsWith;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;

/** Converts a predicate to a filter that passes at least the same rows. */
final class PredicateFilters {
  private static final Filter ALL_ROWS = new AlwaysTrue();

  /** The types of keys and timestamps. A string type with a collation equals none of them. */
  private static final List<DataType> LITERAL_TYPES =
      List.of(
          DataTypes.StringType, DataTypes.BinaryType, DataTypes.TimestampType, DataTypes.LongType);

  private PredicateFilters() {}

  static Filter convertPredicate(Expression expression) {
    if (!(expression instanceof Predicate predicate)) {
      return ALL_ROWS;
    }
    Expression[] operands = predicate.children();
    return switch (predicate.name()) {
      case "AND" -> new And(convertPredicate(operands[0]), convertPredicate(operands[1]));
      case "OR" -> new Or(convertPredicate(operands[0]), convertPredicate(operands[1]));
      default ->
          operands.length > 0 && operands[0] instanceof NamedReference column
              ? convertComparison(predicate.name(), column.describe(), operands)
              : ALL_ROWS;
    };
  }

  private static Filter convertComparison(String operator, String column, Expression[] operands) {
    Object[] values =
        Arrays.stream(operands).skip(1).flatMap(it -> convertLiteral(it).stream()).toArray();
    if (values.length < operands.length - 1) {
      return ALL_ROWS;
    }
    return switch (operator) {
      case "IS_NOT_NULL" -> new IsNotNull(column);
      case "IN" -> new In(column, values);
      case "=" -> new EqualTo(column, values[0]);
      case ">" -> new GreaterThan(column, values[0]);
      case ">=" -> new GreaterThanOrEqual(column, values[0]);
      case "<" -> new LessThan(column, values[0]);
      case "<=" -> new LessThanOrEqual(column, values[0]);
      case "STARTS_WITH" ->
          values[0] instanceof String prefix ? new StringStartsWith(column, prefix) : ALL_ROWS;
      default -> ALL_ROWS;
    };
  }

  private static Optional<Object> convertLiteral(Expression expression) {
    return expression instanceof Literal<?> literal && LITERAL_TYPES.contains(literal.dataType())
        ? Optional.ofNullable(
            CatalystTypeConverters.convertToScala(literal.value(), literal.dataType()))
        : Optional.empty();
  }
}
