package io.regionstore.importexport;

import java.util.ArrayList;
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

  private enum FieldType {
    MISSING("(?i)|-|\\?|#?n/?a|nan|null|none|\\\\N"),

    /** A year, month or day, which often names a column. */
    PERIOD("(19|20)\\d\\d([-/.]\\d\\d?){0,2}|(\\d\\d?[-/.]){1,2}(19|20)\\d\\d"),

    /** Also a time. */
    NUMBER("[-+]?\\d[\\d.,:/+ TZ-]*+"),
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
      return isNumeric() || this == TEXT_WITH_DIGIT;
    }
  }

  private final CsvHeader header;
  private final List<Integer> keyIndexes;
  private final List<FieldType> nameTypes;

  /** For each column, the types in the sampled records, except {@link FieldType#MISSING}. */
  private final List<Set<FieldType>> columnTypes = new ArrayList<>();

  private int sampleCount;

  LaterHeaderDetector(CsvHeader header, List<String> keyNames) {
    this.header = header;
    keyIndexes = keyNames.stream().map(header.names()::indexOf).toList();
    nameTypes = header.names().stream().map(FieldType::classifyField).toList();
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
    if (sampleCount < MAX_SAMPLE_COUNT) {
      sampleCount++;
      for (int index = 0; index < Math.min(fields.size(), columnTypes.size()); index++) {
        columnTypes.get(index).add(FieldType.classifyField(fields.get(index)));
        columnTypes.get(index).remove(FieldType.MISSING);
      }
    }
    return true;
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
    // The name of an unnamed key column equals the blank key of a bad row.
    return nameCount == 0 ? hasUnexpectedNames(fields, types) : !hasValueOfRow(fields, types);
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
    if (valueTypes.contains(FieldType.NUMBER) && !nameTypes.contains(FieldType.NUMBER)) {
      // Columns can be numbered, as in "van,1,2" among the keys v1 and v2.
      return !valueTypes.stream().allMatch(FieldType::isNumeric)
          || keyIndexes.stream().noneMatch(index -> hasLostDigit(types, index));
    }
    // As "word,Wort" after "wood,Holz", under names in lower case.
    return valueTypes.contains(FieldType.CAPITALIZED_TEXT)
        && !nameTypes.contains(FieldType.CAPITALIZED_TEXT)
        && keyIndexes.stream()
            .allMatch(index -> index < fields.size() && types.get(index) == FieldType.TEXT)
        && IntStream.range(0, types.size())
            .allMatch(index -> getColumnTypes(index).contains(types.get(index)));
  }

  /** The key columns of {@code fields} are blank, and have no names. */
  private boolean hasUnexpectedNames(List<String> fields, List<FieldType> types) {
    List<Integer> indexes = listValueIndexes(types);
    return indexes.stream().map(fields::get).distinct().count() == indexes.size()
        && !hasNumberOfRow(types)
        && indexes.stream()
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
