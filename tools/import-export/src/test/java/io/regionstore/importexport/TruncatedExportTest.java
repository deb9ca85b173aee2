package io.regionstore.importexport;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.ByteText;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports every prefix of an export. */
class TruncatedExportTest {
  private static final String CSV_EXPORT =
      """
      key,family,qualifier,timestamp,value
        a,f,q,1799222400000000,12345
      ""\"b",f,,7,"x,""y"" z"
      c,f,q,0,\\x3dSUM(A1)\\x0a\\xff
      c,f,r,0,
      é,f,q,7,Süd € 🚚
      """;

  private static final String JSON_EXPORT =
      """
      {"key":"a","cells":[{"family":"f","qualifier":"q","timestamp":1799222400000000,"value":"12345"}]}
      {"key":"b","cells":[{"family":"f","qualifier":"","timestamp":7,"value":"\\"}]}"},{"family":"f","qualifier":"r","timestamp":0,"value":"\\\\xff"}]}
      {"key":"é","cells":[{"family":"f","qualifier":"q","timestamp":7,"value":"Süd € 🚚"}]}
      """;

  private record Outcome(List<String> rows, List<String> errors) {}

  @ParameterizedTest
  @CsvSource({
    "true,UTF-8,false",
    "true,UTF-8,true",
    "true,UTF-16,true",
    "false,UTF-8,false",
    "false,UTF-16,true"
  })
  void importsOnlyCompleteRecordsAndReportsTheRestAtEveryOffset(
      boolean isCsv, Charset encoding, boolean hasCrlf) throws IOException {
    String text = (isCsv ? CSV_EXPORT : JSON_EXPORT).replace("\n", hasCrlf ? "\r\n" : "\n");
    byte[] bytes = text.getBytes(encoding);
    List<String> allRows = importPrefix(bytes, bytes.length, List.of()).rows();
    assertThat(allRows).hasSize(isCsv ? 5 : 3);

    for (int length = text.substring(0, 1).getBytes(encoding).length;
        length <= bytes.length;
        length++) {
      String prefix = new String(bytes, 0, length, encoding);
      List<String> lines = prefix.lines().toList();
      boolean isLastLineComplete =
          prefix.endsWith("\n")
              || prefix.endsWith("\r")
              || (!isCsv && text.lines().anyMatch(lines.getLast()::equals));
      int expectedRowCount =
          Math.max(0, lines.size() - (isCsv ? 1 : 0) - (isLastLineComplete ? 0 : 1));
      // A record that has broken quoting has no known key, so the row before it may be
      // incomplete.
      if (isCsv
          && !isLastLineComplete
          && (hasBrokenQuoting(lines.getLast()) || mayContinueRow(lines))) {
        expectedRowCount -= lines.size() == 6 ? 2 : 1;
      }

      Outcome outcome = importPrefix(bytes, length, List.of());

      assertThat(outcome.rows()).as(prefix).isEqualTo(allRows.subList(0, expectedRowCount));
      assertThat(outcome.errors()).as(prefix).hasSize(isLastLineComplete ? 0 : 1);
    }
  }

  @Test
  void importsNoCellOfRowThatIsCutInsideItsSecondRecord() throws IOException {
    String firstLines = "key,family,qualifier,timestamp,value\na,f,q,1,v\nSüd🚚,f,q,1,v\n";
    byte[] bytes = (firstLines + "Süd🚚,f,r,1,v\n").getBytes(StandardCharsets.UTF_8);

    for (int length = firstLines.getBytes(StandardCharsets.UTF_8).length + 1;
        length < bytes.length;
        length++) {
      assertThat(importPrefix(bytes, length, List.of()).rows()).as("length=%d", length).hasSize(1);
    }
  }

  @Test
  void reportsTruncationWhenExportIsReadWithKeyColumns() throws IOException {
    Outcome outcome =
        importPrefix(
            CSV_EXPORT.getBytes(StandardCharsets.UTF_8),
            CSV_EXPORT.indexOf("345"),
            List.of("timestamp"));

    assertThat(outcome.rows()).isEmpty();
    assertThat(outcome.errors())
        .singleElement()
        .asString()
        .startsWith("2: the export seems truncated");
  }

  /** Only the two records of the key c share a row. An empty prefix may begin any key. */
  private static boolean mayContinueRow(List<String> lines) {
    return lines.size() > 2
        && (lines.size() == 5 || List.of("\"\"", "\uFFFD").contains(lines.getLast()));
  }

  /** A partial character is decoded as U+FFFD, which must not follow a closing quote. */
  private static boolean hasBrokenQuoting(String line) {
    return line.chars().filter(character -> character == '"').count() % 2 == 1
        || line.endsWith("\"\uFFFD");
  }

  private static Outcome importPrefix(byte[] bytes, int length, List<String> keyColumns)
      throws IOException {
    var outcome = new Outcome(new ArrayList<>(), new ArrayList<>());
    try {
      Importer.readRecords(
          new ByteArrayInputStream(bytes, 0, length),
          ImportOptions.forKeyColumns(keyColumns),
          List.of("f"),
          new RecordingConsumer(
              row -> outcome.rows().add(ByteText.format(row.key()) + row.cells()),
              outcome.errors()));
    } catch (IllegalArgumentException exception) {
      outcome.errors().add(String.valueOf(exception.getMessage()));
    }
    return outcome;
  }
}
