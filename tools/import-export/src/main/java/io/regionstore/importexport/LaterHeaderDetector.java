package io.regionstore.importexport;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Recognizes a header with other columns among the records, as in concatenated files. It has the
 * names of all key columns. If they are in those columns, the record is a header unless its other
 * fields show that it is a row. Elsewhere they may be values, so the other fields must show that it
 * is a header.
 */
final class LaterHeaderDetector {
  /** The records from which the columns' types are inferred. */
  private static final int MAX_SAMPLE_COUNT = 1_000;

  /** A {@link FieldType#PERIOD} that is also a plain number, such as 1987 or 0.2019. */
  private static final Pattern DECIMAL = Pattern.compile("\\d+(\\.\\d+)?");

  private static final Pattern FOUR_DIGITS = Pattern.compile("\\d{4}");

  private enum FieldType {
    /** Excludes "Na", the symbol of sodium. */
    MISSING("(?!Na$)(?i:|-|\\?|#?n/?a|nan|null|none|unknown|\\\\N)"),

    /** A year, month or day, which often names a column. */
    PERIOD("(19|20)\\d\\d([-/.]\\d\\d?){0,2}|(\\d\\d?[-/.]){1,2}(19|20)\\d\\d"),

    /** Also a time. */
    NUMBER("[-+]?\\.?\\d[\\d.,:/+ TZ-]*+([eE][-+]?\\d++)?"),

    /** A number with a currency or unit. It can name a column, as "50%" does. */
    QUANTITY("[-+]?\\p{Sc}? ?[-+]?\\.?\\d[\\d.,]*+ ?\\D{0,3}"),
    TEXT_WITH_DIGIT("(?s)\\D*+\\d.*"),
    CAPITALIZED_TEXT("(?s)\\p{Lu}.*"),
    TEXT("(?s).*");

    private final Pattern pattern;

    FieldType(String expression) {
      pattern = Pattern.compile(expression);
    }

    static FieldType classifyField(String field) {
      String text = field.strip();
      return EnumSet.allOf(FieldType.class).stream()
          .filter(type -> type.pattern.matcher(text).matches())
          .findFirst()
          .orElseThrow();
    }

    boolean isNumeric() {
      return this == PERIOD || this == NUMBER;
    }

    boolean hasDigit() {
      return isNumeric() || this == QUANTITY || this == TEXT_WITH_DIGIT;
    }
  }

  private final CsvHeader header;
  private final List<Integer> keyIndexes;
  private final List<FieldType> nameTypes;

  /** For each column, the types in the sampled records, except {@link FieldType#MISSING}. */
  private final List<Set<FieldType>> columnTypes = new ArrayList<>();

  /** The columns in which every record so far has a digit, including those after the samples. */
  private final BitSet digitColumns = new BitSet();

  /** The columns in which a sampled number has four consecutive digits, as a year has. */
  private final BitSet fourDigitColumns = new BitSet();

  private int sampleCount;

  LaterHeaderDetector(CsvHeader header, List<String> keyNames) {
    this.header = header;
    keyIndexes = keyNames.stream().map(header.names()::indexOf).toList();
    nameTypes = header.originalNames().stream().map(FieldType::classifyField).toList();
    nameTypes.forEach(_ -> columnTypes.add(EnumSet.noneOf(FieldType.class)));
  }

  /** Takes each record in order, and returns false if {@code fields} are another header. */
  boolean acceptRecord(List<String> fields) {
    if (fields.stream().allMatch(String::isBlank) || header.isRepeatedBy(fields)) {
      return true;
    }
    if (isHeader(fields)) {
      return false;
    }
    if (sampleCount == 0) {
      digitColumns.set(0, Math.min(fields.size(), columnTypes.size()));
    }
    for (int index = digitColumns.nextSetBit(0);
        index >= 0 && index < fields.size();
        index = digitColumns.nextSetBit(index + 1)) {
      digitColumns.set(index, containsDigit(fields.get(index)));
    }
    if (sampleCount < MAX_SAMPLE_COUNT) {
      addSample(fields);
    }
    return true;
  }

  private void addSample(List<String> fields) {
    sampleCount++;
    for (int index = 0; index < Math.min(fields.size(), columnTypes.size()); index++) {
      FieldType type = FieldType.classifyField(fields.get(index));
      if (type != FieldType.MISSING) {
        columnTypes.get(index).add(type);
      }
      if (type.isNumeric() && FOUR_DIGITS.matcher(fields.get(index)).find()) {
        fourDigitColumns.set(index);
      }
    }
  }

  private boolean isHeader(List<String> fields) {
    List<String> names = header.names();
    if (!keyIndexes.stream()
        .allMatch(
            index ->
                header.hasNameAt(fields, index) || CsvHeader.hasName(fields, names.get(index)))) {
      return false;
    }
    long nameCount =
        fields.stream()
            .filter(
                field -> names.stream().anyMatch(name -> CsvHeader.hasName(List.of(field), name)))
            .distinct()
            .count();
    List<FieldType> types = fields.stream().map(FieldType::classifyField).toList();
    if (!keyIndexes.stream().allMatch(index -> header.hasNameAt(fields, index))) {
      return isReorderedHeader(fields, types, nameCount);
    }
    if (nameCount > keyIndexes.size()) {
      return true;
    }
    if (nameCount == 0) {
      // The name of an unnamed key column equals the blank key of a bad row.
      return hasUnexpectedNames(types);
    }
    // Only a NUMBER under non-numeric names outweighs a second name or a missing digit.
    if ((nameCount >= 2 || digitColumns.stream().anyMatch(index -> lacksDigit(fields, index)))
        && (!types.contains(FieldType.NUMBER)
            || nameTypes.stream().anyMatch(FieldType::isNumeric))) {
      return true;
    }
    return !hasValueOfRow(fields, types);
  }

  /** The key columns of {@code fields} have their own names. */
  private boolean hasValueOfRow(List<String> fields, List<FieldType> types) {
    List<Integer> indexes = listValueIndexes(types);
    if (indexes.isEmpty()) {
      return true;
    }
    if (indexes.stream().anyMatch(index -> hasTextAmongNumbers(types, index))) {
      return false;
    }
    List<FieldType> valueTypes = indexes.stream().map(types::get).toList();
    if (indexes.stream().anyMatch(index -> isNumericValue(fields, types, index))) {
      // Columns can be numbered, as in "van,1,2" among the keys v1 and v2.
      return !valueTypes.stream().allMatch(FieldType::isNumeric)
          || keyIndexes.stream().noneMatch(index -> lacksDigit(fields, index));
    }
    // As "word,Wort" after "wood,Holz", under "word,translation" or "Word,Translation".
    return valueTypes.contains(FieldType.CAPITALIZED_TEXT)
        && (!nameTypes.contains(FieldType.CAPITALIZED_TEXT)
            || keyIndexes.stream()
                .allMatch(index -> nameTypes.get(index) == FieldType.CAPITALIZED_TEXT))
        && keyIndexes.stream()
            .allMatch(index -> index < fields.size() && types.get(index) == FieldType.TEXT)
        && IntStream.range(0, types.size())
            .allMatch(index -> getColumnTypes(index).contains(types.get(index)));
  }

  /** Returns whether the field at {@code index} is a number, period or quantity, and no name. */
  private boolean isNumericValue(List<String> fields, List<FieldType> types, int index) {
    FieldType type = types.get(index);
    Set<FieldType> sampledTypes = getColumnTypes(index);
    return !nameTypes.contains(type)
        && switch (type) {
          case NUMBER -> true;
          case QUANTITY -> sampledTypes.contains(type);
          // Among numbers, one year can be a count, as in "word,1987". Several are names.
          case PERIOD ->
              sampledTypes.contains(FieldType.NUMBER)
                  ? fourDigitColumns.get(index)
                      && DECIMAL.matcher(fields.get(index).strip()).matches()
                      && types.indexOf(type) == types.lastIndexOf(type)
                  : sampledTypes.contains(type);
          default -> false;
        };
  }

  /** The record's key columns are blank, and have no names. */
  private boolean hasUnexpectedNames(List<FieldType> types) {
    return !hasNumberOfRow(types)
        && listValueIndexes(types).stream()
            .anyMatch(
                index ->
                    hasTextAmongNumbers(types, index)
                        || hasLostDigit(types, index)
                        || hasUnexpectedPeriod(types, index));
  }

  private boolean isReorderedHeader(List<String> fields, List<FieldType> types, long nameCount) {
    if (hasNumberOfRow(types)) {
      return false;
    }
    List<String> names = header.names();
    long fieldCount =
        IntStream.range(0, fields.size())
            .filter(
                index ->
                    !fields.get(index).isBlank()
                        || (index < names.size() && !names.get(index).isEmpty()))
            .count();
    return (nameCount >= 2 && 2 * nameCount > fieldCount)
        || IntStream.range(0, types.size()).filter(index -> hasLostDigit(types, index)).count() >= 2
        || IntStream.range(0, types.size())
            .filter(index -> hasTextAmongNumbers(types, index))
            .anyMatch(
                index ->
                    keyIndexes.stream()
                        .anyMatch(
                            key -> CsvHeader.hasName(List.of(fields.get(index)), names.get(key))));
  }

  private List<Integer> listValueIndexes(List<FieldType> types) {
    return IntStream.range(0, types.size())
        .filter(index -> !keyIndexes.contains(index) && types.get(index) != FieldType.MISSING)
        .boxed()
        .toList();
  }

  /** Returns whether a field is a number, and no name, or a period as in the earlier records. */
  private boolean hasNumberOfRow(List<FieldType> types) {
    return IntStream.range(0, types.size())
        .anyMatch(
            index ->
                types.get(index).isNumeric()
                    && !nameTypes.contains(types.get(index))
                    && !hasUnexpectedPeriod(types, index));
  }

  private boolean hasUnexpectedPeriod(List<FieldType> types, int index) {
    return types.get(index) == FieldType.PERIOD
        && !getColumnTypes(index).isEmpty()
        && !getColumnTypes(index).contains(FieldType.PERIOD);
  }

  private boolean hasTextAmongNumbers(List<FieldType> types, int index) {
    return lacksColumnProperty(types, index, FieldType::isNumeric);
  }

  private boolean hasLostDigit(List<FieldType> types, int index) {
    return lacksColumnProperty(types, index, FieldType::hasDigit);
  }

  /** Unlike {@link #hasLostDigit}, this takes "NA" for text, since it can name a column. */
  private boolean lacksDigit(List<String> fields, int index) {
    return digitColumns.get(index)
        && index < fields.size()
        && !fields.get(index).isBlank()
        && !containsDigit(fields.get(index));
  }

  private static boolean containsDigit(String field) {
    return field.chars().anyMatch(Character::isDigit);
  }

  /** Returns whether all sampled values at {@code index} have a property, and this one has not. */
  private boolean lacksColumnProperty(
      List<FieldType> types, int index, Predicate<FieldType> property) {
    return index < types.size()
        && types.get(index) != FieldType.MISSING
        && !property.test(types.get(index))
        && !getColumnTypes(index).isEmpty()
        && getColumnTypes(index).stream().allMatch(property);
  }

  private Set<FieldType> getColumnTypes(int index) {
    return index < columnTypes.size() ? columnTypes.get(index) : Set.of();
  }
}
