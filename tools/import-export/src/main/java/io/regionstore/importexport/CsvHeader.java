package io.regionstore.importexport;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The line that names a CSV file's columns, and the delimiter with which it does.
 *
 * @param lineNumber the last line, if a quoted name has a line break
 * @param originalNames as in the file, whereas {@code names} has the spelling of the options
 * @param isPadded whether spaces surround the names. If so, they are no part of the fields either
 * @param hasPaddedQuotes whether a space precedes the opening quote of a name
 */
record CsvHeader(
    long lineNumber,
    char delimiter,
    List<String> names,
    List<String> originalNames,
    boolean isPadded,
    boolean hasPaddedQuotes) {
  private static final String DELIMITERS = ",;\t|";
  private static final Pattern QUOTED_TEXT = Pattern.compile("\"[^\"]*+\"");

  /**
   * Returns {@code line} as a header, if some delimiter makes it name all {@code requiredNames}.
   */
  static Optional<CsvHeader> parseLine(long lineNumber, String line, List<String> requiredNames) {
    return DELIMITERS
        .chars()
        .mapToObj(delimiter -> splitLine(lineNumber, line, (char) delimiter))
        .flatMap(Optional::stream)
        .map(header -> header.matchRequiredNames(requiredNames))
        .filter(header -> header.names.containsAll(requiredNames))
        .max(Comparator.comparingInt(header -> header.names.size()));
  }

  /**
   * Returns how many lines of {@code followingText} belong to the record that starts with {@code
   * line}. The delimiter is the one that names {@code requiredNames}, or else any.
   */
  static int countQuotedLineBreaks(String line, String followingText, List<String> requiredNames) {
    return parseLine(/* lineNumber= */ 0, line, requiredNames)
        .map(header -> IntStream.of(header.delimiter))
        .orElseGet(DELIMITERS::chars)
        .filter(delimiter -> endsInsideQuotes(line, (char) delimiter))
        .map(
            delimiter ->
                countLineBreaksOfFirstRecord(line + "\n" + followingText, (char) delimiter))
        .max()
        .orElse(0);
  }

  static boolean endsInsideQuotes(String text, char delimiter) {
    return countLineBreaksOfFirstRecord(text + "\n\"\n", delimiter) == text.lines().count();
  }

  /** Returns 0 for a malformed record. */
  private static int countLineBreaksOfFirstRecord(String text, char delimiter) {
    try {
      Iterator<CsvRecord> records =
          createReaderBuilder(delimiter).allowUnclosedQuote(false).ofCsvRecord(text).iterator();
      return (int) (String.join(",", records.next().getFields()) + ",").lines().count() - 1;
    } catch (CsvParseException wrongDelimiter) {
      return 0;
    }
  }

  private static CsvReader.CsvReaderBuilder createReaderBuilder(char delimiter) {
    return CsvReader.builder().fieldSeparator(delimiter).trimWhitespacesAroundQuotes(true);
  }

  /** Returns whether {@code line} is what a spreadsheet saves for an empty row. */
  static boolean isEmptyRow(String line) {
    return line.chars()
        .allMatch(
            character ->
                Character.isWhitespace(character)
                    || character == '"'
                    || DELIMITERS.indexOf(character) >= 0);
  }

  /** Returns whether {@code fields} are this header again, as in concatenated files. */
  boolean isRepeatedBy(List<String> fields) {
    // The two may differ in their trailing delimiters.
    return IntStream.range(0, Math.max(fields.size(), names.size()))
        .allMatch(index -> hasNameAt(fields, index));
  }

  /** An unnamed column equals a blank or absent field. */
  boolean hasNameAt(List<String> fields, int index) {
    String field = index < fields.size() ? fields.get(index) : "";
    String name = index < names.size() ? names.get(index) : "";
    return isSameName(field, name) || (field.isBlank() && name.equals(formatPositionalName(index)));
  }

  static boolean hasName(List<String> fields, String name) {
    return !name.isEmpty() && fields.stream().anyMatch(field -> isSameName(field, name));
  }

  /** Behind a byte order mark, the parser takes quotes for text. */
  private static boolean isSameName(String field, String name) {
    return field.startsWith("\uFEFF")
        ? normalizeName(field.substring(1).replace("\"", ""))
            .equalsIgnoreCase(name.replace("\"", ""))
        : normalizeName(field).equalsIgnoreCase(name);
  }

  private static String normalizeName(String field) {
    return field.replace('\u00A0', ' ').replace("\r\n", "\n").strip();
  }

  /** Returns the name by which options refer to the unnamed column at {@code index}. */
  static String formatPositionalName(int index) {
    return "column-" + (index + 1);
  }

  /**
   * Lets a name that differs only in case, or the positional name of an unnamed column, represent a
   * required name that the header lacks.
   */
  private CsvHeader matchRequiredNames(List<String> requiredNames) {
    List<String> missingNames =
        requiredNames.stream().filter(name -> !names.contains(name)).toList();
    return new CsvHeader(
        lineNumber,
        delimiter,
        IntStream.range(0, names.size())
            .mapToObj(
                index ->
                    names.get(index).isEmpty() && missingNames.contains(formatPositionalName(index))
                        ? formatPositionalName(index)
                        : names.get(index))
            .map(
                name ->
                    missingNames.stream().filter(name::equalsIgnoreCase).findFirst().orElse(name))
            .toList(),
        originalNames,
        isPadded,
        hasPaddedQuotes);
  }

  private static Optional<CsvHeader> splitLine(long lineNumber, String line, char delimiter) {
    try {
      List<String> fields = createReaderBuilder(delimiter).ofSingleCsvRecord(line).getFields();
      List<String> names = fields.stream().map(CsvHeader::normalizeName).toList();
      String unquotedText = QUOTED_TEXT.matcher(line).replaceAll("\"");
      String unpaddedText = unquotedText.replace(delimiter + " ", "");
      // A quoted name needs no space, if an unquoted one shows the padding.
      if (fields.stream()
          .skip(1)
          .anyMatch(field -> field.startsWith(" ") && unquotedText.contains(delimiter + field))) {
        unpaddedText = unpaddedText.replace(delimiter + "\"", "");
      }
      boolean isPadded =
          unquotedText.contains(delimiter + " ")
              && unpaddedText.split(Pattern.quote(String.valueOf(delimiter)), 0).length <= 1;
      return Optional.of(
          new CsvHeader(
              lineNumber,
              delimiter,
              names,
              names,
              isPadded,
              unquotedText.contains(delimiter + " \"")));
    } catch (CsvParseException wrongDelimiter) {
      return Optional.empty();
    }
  }
}
