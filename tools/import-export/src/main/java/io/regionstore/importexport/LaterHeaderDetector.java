package io.regionstore.importexport;

import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Recognizes a header with other columns among the records, as in concatenated files. It has the
 * names of all key columns. Since values can equal names, it must also share further names with the
 * first header, or lack the digits that the earlier records have.
 */
final class LaterHeaderDetector {
  /** Also matches a numeric date or time. */
  private static final Pattern NUMBER = Pattern.compile("\\s*+[-+]?\\d[\\d.,:/+ TZ-]*+\\s*+");

  private final CsvHeader header;
  private final List<Integer> keyIndexes;

  /** The columns in which every record so far has a digit. */
  private final BitSet digitColumns = new BitSet();

  private boolean hasRecord;

  LaterHeaderDetector(CsvHeader header, List<String> keyNames) {
    this.header = header;
    keyIndexes = keyNames.stream().map(header.names()::indexOf).toList();
  }

  /** Takes each record in order, and returns false if {@code fields} are another header. */
  boolean acceptRecord(List<String> fields) {
    if (fields.stream().allMatch(String::isBlank) || header.isRepeatedBy(fields)) {
      return true;
    }
    if (isHeader(fields)) {
      return false;
    }
    if (!hasRecord) {
      hasRecord = true;
      digitColumns.set(0, Math.min(fields.size(), header.names().size()));
    }
    for (int index = digitColumns.nextSetBit(0);
        index >= 0 && index < fields.size();
        index = digitColumns.nextSetBit(index + 1)) {
      digitColumns.set(index, hasDigit(fields.get(index)));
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
    boolean hasKeyIndexes = keyIndexes.stream().allMatch(index -> header.hasNameAt(fields, index));
    long nameCount =
        fields.stream()
            .filter(
                field -> names.stream().anyMatch(name -> CsvHeader.hasName(List.of(field), name)))
            .distinct()
            .count();
    if (hasKeyIndexes && nameCount > keyIndexes.size()) {
      return true;
    }
    if (hasNumber(fields) && !hasNumber(names)) {
      return false;
    }
    long fieldCount =
        IntStream.range(0, fields.size())
            .filter(
                index ->
                    !fields.get(index).isBlank()
                        || (index < names.size() && !names.get(index).isEmpty()))
            .count();
    long lostDigitCount =
        digitColumns.stream()
            .filter(index -> index < fields.size() && !fields.get(index).isBlank())
            .filter(index -> !hasDigit(fields.get(index)))
            .count();
    return hasKeyIndexes
        ? nameCount >= 2 || lostDigitCount >= 1
        : (nameCount >= 2 && 2 * nameCount > fieldCount) || lostDigitCount >= 2;
  }

  private static boolean hasNumber(List<String> fields) {
    return fields.stream().anyMatch(NUMBER.asMatchPredicate());
  }

  private static boolean hasDigit(String field) {
    return field.chars().anyMatch(Character::isDigit);
  }
}
