package io.regionstore.importexport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimestampColumnTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          2027-01-06T08:00:00Z,           ,   ,              1799222400000000
          2027-01-06t08:00:00.000123999z, ,   ,              1799222400000123
          2027-01-06T13:30+05:30,         ,   Asia/Tokyo,    1799222400000000
          2027-01-06 09:00:00+01,         ,   ,              1799222400000000
          2027-01-06 04:30:00 -0330,      ,   ,              1799222400000000
          2027-01-06 09:00:00,            ,   Europe/Berlin, 1799222400000000
          2027-01-06,                     ,   UTC,           1799193600000000
          1799222400.25,                  S,  ,              1799222400250000
          1799222400001,                  MS, ,              1799222400001000
          ' 1799222400000123 ',           ,   ,              1799222400000123
          1799222400000123999,            NS, ,              1799222400000123
          0,                              US, ,              0
          """)
  void convertsToMicroseconds(
      String text, TimestampColumn.Unit unit, ZoneId zone, long expectedMicros) {
    assertThat(new TimestampColumn("time", unit, zone).parseMicros(text)).isEqualTo(expectedMicros);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          ,                  ,  ,              has no value
          1799222400,        ,  ,              --timestamp-unit
          1799222400000000,  S, ,              exceeds 64 bits
          -1,                S, ,              ISO 8601
          1.79922E+15,       US,,              ISO 8601
          01/02/2027,        ,  UTC,           ISO 8601
          2027-02-30T00:00Z, ,  ,              ISO 8601
          1969-12-31T23:59Z, ,  ,              before 1970
          2027-01-06 09:00,  ,  ,              --time-zone
          2026-10-25 02:30,  ,  Europe/Berlin, clock change
          2026-03-29 02:30,  ,  Europe/Berlin, clock change
          """)
  void rejectsInvalidOrAmbiguousValue(
      String text, TimestampColumn.Unit unit, ZoneId zone, String expectedText) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new TimestampColumn("time", unit, zone).parseMicros(text))
        .withMessageContainingAll("'time'", expectedText);
  }
}
