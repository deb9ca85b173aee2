package io.regionstore.gateway;

import com.google.bigtable.v2.ColumnMetadata;
import com.google.bigtable.v2.Type;
import com.google.bigtable.v2.Value;
import io.regionstore.client.AggregateGroup;
import io.regionstore.client.Aggregation;
import io.regionstore.client.Cell;
import io.regionstore.client.ColumnSummary;
import io.regionstore.client.NumericColumn;
import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.SelectItem;
import org.jspecify.annotations.Nullable;

/**
 * Translates a parsed {@code SELECT} into a scan or an aggregate. It matches each expression in the
 * parser's canonical text, so an unknown modifier is rejected and never ignored.
 */
final class SqlCompiler {
  private static final String OPERAND = "(@\\w+|'[^'\\\\]*')";
  private static final Pattern TABLE = compilePattern("`([^`]+)`|(\\w+)");
  private static final Pattern CELL = compilePattern("`?([\\w.-]+)`? ?\\['([^'\\\\]*)']");
  private static final Pattern COMPARISON =
      compilePattern("(_key|_timestamp) ([<>]=?|=) " + OPERAND);
  private static final Pattern PREFIX = compilePattern("STARTS_WITH\\(_key, " + OPERAND + "\\)");
  private static final Pattern SERIES = compilePattern("SUBSTR(?:ING)?\\(_key, 1, (\\d{1,9})\\)");
  private static final Pattern SERIES_LIMIT =
      compilePattern(
          "ROW_NUMBER\\(\\) OVER \\(PARTITION BY "
              + SERIES.pattern()
              + " +ORDER BY _key(?: ASC|( DESC))? ?\\) (?:<= (\\d{1,9})|= 1)");
  private static final Pattern BUCKET =
      compilePattern(
          "(?:TIMESTAMP_TRUNC\\(_timestamp,|TIMESTAMP_BUCKET\\(_timestamp, INTERVAL (\\d{1,9})) (SECOND|MINUTE|HOUR|DAY)\\)");
  private static final Pattern AGGREGATE =
      compilePattern("(COUNT|MIN|MAX|SUM|AVG)\\((.+)\\)|(MIN_BY|MAX_BY)\\((.+), _timestamp\\)");
  private static final Pattern BINARY_NUMBER = compilePattern("TO_(INT64|FLOAT64)\\((.+)\\)");
  private static final Pattern TEXT_NUMBER = compilePattern("CAST\\((.+) AS (INT64|FLOAT64)\\)");
  private static final Pattern STRING_CAST = compilePattern("CAST\\((.+) AS STRING\\)");
  private static final Pattern JSON_FIELD = compilePattern("JSON_VALUE\\((.+), '\\$\\.(\\w+)'\\)");

  private record NumericInput(NumericColumn column, boolean isInteger) {}

  private final List<SqlCondition> conditions = new ArrayList<>();
  private final List<ColumnMetadata> columns = new ArrayList<>();
  private final List<Function<Row, Value>> rowOutputs = new ArrayList<>();
  private final List<Function<AggregateGroup, Value>> groupOutputs = new ArrayList<>();
  private final List<String> inputTexts = new ArrayList<>();
  private final List<String> outputFamilies = new ArrayList<>();
  private final Map<List<String>, Integer> outputCountsBySource = new HashMap<>();
  private Scan scan = Scan.ALL;
  private @Nullable String seriesText;
  private @Nullable String bucketText;

  private SqlCompiler() {}

  /** Throws {@code UNIMPLEMENTED}, which quotes the unsupported part. */
  static SqlPlan compileSelect(PlainSelect select) {
    return new SqlCompiler().createPlan(select);
  }

  private SqlPlan createPlan(PlainSelect select) {
    var supported = new PlainSelect();
    supported.setSelectItems(select.getSelectItems());
    supported.setFromItem(select.getFromItem());
    supported.setWhere(select.getWhere());
    supported.setGroupByElement(select.getGroupBy());
    supported.setQualify(select.getQualify());
    Statuses.checkSupported(
        select.getFromItem() != null && supported.toString().equals(select.toString()),
        "a query other than SELECT ... FROM with WHERE, and GROUP BY or QUALIFY,");
    Matcher table = requireMatch(TABLE, select.getFromItem().toString(), "the table");
    if (select.getWhere() != null) {
      addConditions(select.getWhere());
    }
    if (select.getGroupBy() != null) {
      addGroupKeys(select);
    }
    select.getSelectItems().forEach(this::addOutput);
    boolean isAggregate = select.getGroupBy() != null || !groupOutputs.isEmpty();
    Statuses.checkSupported(
        !isAggregate || (rowOutputs.isEmpty() && select.getQualify() == null),
        "an aggregate beside QUALIFY or an ungrouped column");
    if (select.getQualify() != null) {
      Matcher limit = requireMatch(SERIES_LIMIT, select.getQualify().toString(), "QUALIFY");
      scan =
          (limit.group(2) == null ? scan : scan.withReverseOrder())
              .withSeriesPrefixLength(Integer.parseInt(limit.group(1)))
              .withSeriesLimit(limit.group(3) == null ? 1 : Integer.parseInt(limit.group(3)));
    }
    return new SqlPlan(
        table.group(table.group(1) == null ? 2 : 1),
        scan,
        conditions,
        isAggregate ? createAggregation() : null,
        columns,
        outputFamilies,
        outputCountsBySource.values().stream().reduce(1, Math::max),
        rowOutputs,
        groupOutputs);
  }

  private void addConditions(Expression expression) {
    Matcher prefix = PREFIX.matcher(expression.toString());
    if (expression instanceof AndExpression conjunction) {
      addConditions(conjunction.getLeftExpression());
      addConditions(conjunction.getRightExpression());
    } else if (expression instanceof ParenthesedExpressionList<?> list && list.size() == 1) {
      addConditions(list.get(0));
    } else if (prefix.matches()) {
      conditions.add(new SqlCondition(true, SqlCondition.PREFIX_OPERATOR, prefix.group(1)));
    } else {
      Matcher match = requireMatch(COMPARISON, expression.toString(), "the condition");
      conditions.add(
          new SqlCondition(
              match.group(1).equalsIgnoreCase("_key"), match.group(2), match.group(3)));
    }
  }

  private void addGroupKeys(PlainSelect select) {
    List<?> keys = select.getGroupBy().getGroupByExpressionList();
    String clause = select.getGroupBy().toString();
    Statuses.checkSupported(clause.equals("GROUP BY " + keys), clause);
    for (Object key : keys) {
      String text = resolveAlias(key.toString(), select.getSelectItems());
      if (bucketText == null && BUCKET.matcher(text).matches()) {
        bucketText = text;
      } else {
        Matcher series = requireMatch(SERIES, text, "GROUP BY");
        Statuses.checkSupported(seriesText == null, "a second key prefix in GROUP BY");
        scan = scan.withSeriesPrefixLength(Integer.parseInt(series.group(1)));
        seriesText = text;
      }
    }
  }

  /** Returns the expression that {@code text} names by alias or position, or else {@code text}. */
  private static String resolveAlias(String text, List<SelectItem<?>> items) {
    for (int index = 0; index < items.size(); index++) {
      SelectItem<?> item = items.get(index);
      if (text.equals(Integer.toString(index + 1))
          || (item.getAlias() != null && text.equalsIgnoreCase(item.getAlias().getName()))) {
        return item.getExpression().toString();
      }
    }
    return text;
  }

  private void addOutput(SelectItem<?> item) {
    String text = item.getExpression().toString();
    String defaultName = text.equalsIgnoreCase("_key") ? text : "$col" + (columns.size() + 1);
    columns.add(
        ColumnMetadata.newBuilder()
            .setName(
                item.getAlias() == null ? defaultName : item.getAlias().getName().replace("`", ""))
            .setType(compileOutput(text))
            .build());
  }

  private Type compileOutput(String text) {
    Matcher cell = CELL.matcher(text);
    if (text.equalsIgnoreCase("_key")) {
      outputCountsBySource.merge(List.of(), 1, Integer::sum);
      rowOutputs.add(row -> SqlValues.encodeBytes(row.getKey()));
    } else if (cell.matches()) {
      String family = cell.group(1);
      String qualifier = cell.group(2);
      outputFamilies.add(family);
      outputCountsBySource.merge(List.of(family, qualifier), 1, Integer::sum);
      rowOutputs.add(
          row ->
              row.getCell(family, qualifier)
                  .map(Cell::value)
                  .map(SqlValues::encodeBytes)
                  .orElse(SqlValues.NULL));
    } else if (text.equalsIgnoreCase(seriesText)) {
      groupOutputs.add(group -> SqlValues.encodeBytes(group.series()));
    } else if (text.equalsIgnoreCase(bucketText)) {
      groupOutputs.add(group -> SqlValues.encodeTimestamp(group.bucketStartMicros()));
      return SqlValues.TIMESTAMP_TYPE;
    } else if (text.equalsIgnoreCase("COUNT(*)")) {
      groupOutputs.add(group -> SqlValues.encodeNumber(BigDecimal.valueOf(group.rowCount()), true));
      return SqlValues.INT64_TYPE;
    } else {
      return compileAggregate(requireMatch(AGGREGATE, text, "the expression"));
    }
    return SqlValues.BYTES_TYPE;
  }

  private Type compileAggregate(Matcher call) {
    int nameGroup = call.group(1) == null ? 3 : 1;
    String name = call.group(nameGroup).toUpperCase(Locale.ROOT);
    String inputText = call.group(nameGroup + 1);
    boolean isInteger =
        (parseInput(inputText).isInteger() && !name.equals("AVG")) || name.equals("COUNT");
    if (!inputTexts.contains(inputText)) {
      inputTexts.add(inputText);
    }
    int inputIndex = inputTexts.indexOf(inputText);
    Function<ColumnSummary, BigDecimal> statistic =
        switch (name) {
          case "COUNT" -> summary -> BigDecimal.valueOf(summary.count());
          case "AVG" ->
              summary ->
                  summary.sum().divide(BigDecimal.valueOf(summary.count()), MathContext.DECIMAL128);
          case "MIN" -> ColumnSummary::min;
          case "MAX" -> ColumnSummary::max;
          case "SUM" -> ColumnSummary::sum;
          case "MIN_BY" -> ColumnSummary::first;
          default -> ColumnSummary::last;
        };
    Value emptyResult =
        name.equals("COUNT") ? SqlValues.encodeNumber(BigDecimal.ZERO, true) : SqlValues.NULL;
    groupOutputs.add(
        group ->
            group
                .summaries()
                .get(inputIndex)
                .map(statistic)
                .map(number -> SqlValues.encodeNumber(number, isInteger))
                .orElse(emptyResult));
    return isInteger ? SqlValues.INT64_TYPE : SqlValues.FLOAT64_TYPE;
  }

  private static NumericInput parseInput(String text) {
    Matcher binary = BINARY_NUMBER.matcher(text);
    if (binary.matches()) {
      Matcher cell = requireMatch(CELL, binary.group(2), "the column");
      return binary.group(1).equalsIgnoreCase("INT64")
          ? new NumericInput(NumericColumn.ofInt64(cell.group(1), cell.group(2)), true)
          : new NumericInput(NumericColumn.ofFloat64(cell.group(1), cell.group(2)), false);
    }
    Matcher cast = requireMatch(TEXT_NUMBER, text, "the aggregate's argument");
    Matcher json = JSON_FIELD.matcher(cast.group(1));
    boolean isJson = json.matches();
    String source = isJson ? json.group(1) : cast.group(1);
    Matcher string = STRING_CAST.matcher(source);
    Matcher cell = requireMatch(CELL, string.matches() ? string.group(1) : source, "the column");
    NumericColumn column =
        isJson
            ? NumericColumn.ofJsonField(cell.group(1), cell.group(2), json.group(2))
            : NumericColumn.ofText(cell.group(1), cell.group(2));
    boolean isInteger = cast.group(2).equalsIgnoreCase("INT64");
    return new NumericInput(isInteger ? column.withIntegersOnly() : column, isInteger);
  }

  private Aggregation createAggregation() {
    Aggregation aggregation =
        Aggregation.of(
            inputTexts.stream()
                .map(text -> parseInput(text).column())
                .toArray(NumericColumn[]::new));
    if (bucketText != null) {
      Matcher bucket = requireMatch(BUCKET, bucketText, "GROUP BY");
      aggregation =
          aggregation.withTimeBuckets(
              Duration.of(
                  bucket.group(1) == null ? 1 : Long.parseLong(bucket.group(1)),
                  ChronoUnit.valueOf(bucket.group(2).toUpperCase(Locale.ROOT) + "S")));
    }
    return seriesText == null ? aggregation : aggregation.withSeriesGroups();
  }

  private static Matcher requireMatch(Pattern pattern, String text, String subject) {
    Matcher matcher = pattern.matcher(text);
    Statuses.checkSupported(matcher.matches(), subject + " " + text);
    return matcher;
  }

  private static Pattern compilePattern(String regex) {
    return Pattern.compile(regex, Pattern.CASE_INSENSITIVE);
  }
}
