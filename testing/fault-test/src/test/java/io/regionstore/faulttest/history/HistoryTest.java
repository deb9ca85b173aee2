package io.regionstore.faulttest.history;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The errors for a file that is not a history. */
class HistoryTest {
  private static final String VALID_LINE =
      "{\"type\":\"Settling\",\"time\":{\"startNanos\":0,\"endNanos\":1},\"isSettled\":true}";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          van,time                            | invalid or truncated JSON near column
          {"type":"Move","time":{"start       | invalid or truncated JSON near column 30
          {"van":7}                           | expected a JSON object with the field 'type'
          null                                | expected a JSON object with the field 'type'
          {"type":"Van"}                      | unknown type 'Van'
          {"type":"Move"}                     | the field 'time' is missing or has an invalid value
          {"type":"Move","time":null}         | the field 'time' is missing or has an invalid value
          {"type":"Move","regionId":"x"}      | the field 'regionId' is missing or has an invalid value
          {"type":"Listing","regions":[null]} | the field 'regions.0' is missing or has an invalid value
          {"type":"SplitRequest","key":12345678901} | a number is out of range
          {"type":"Move","time":{"startNanos":0,"endNanos":1,"x":2}} | unknown field 'time.x'
          """)
  void namesFileLineAndCauseOfMalformedEvent(String line, String expectedCause) throws IOException {
    Files.write(getFile(), List.of(VALID_LINE, "", line, VALID_LINE));
    assertFormatError("line 3: " + expectedCause);
  }

  /** The first is a gzip header. Jackson detects the second as UTF-32. */
  @ParameterizedTest
  @ValueSource(strings = {"1f8b0800", "00000020ffffffff"})
  void rejectsBinaryFile(String hexContent) throws IOException {
    Files.write(getFile(), HexFormat.of().parseHex(hexContent));
    assertFormatError("line 1: invalid");
  }

  @Test
  void rejectsFileWithoutEvents() throws IOException {
    Files.createFile(getFile());
    assertFormatError("it has no events");
  }

  private void assertFormatError(String expectedReason) {
    assertThatThrownBy(() -> History.readEvents(getFile()))
        .isInstanceOf(StoreException.class)
        .hasMessageStartingWith(getFile() + " is not a fault-test history: " + expectedReason);
  }

  private Path getFile() {
    return directory.resolve("history.jsonl");
  }
}
