package io.regionstore.importexport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.regionstore.importexport.TimestampOptions.RepeatedTime;
import io.regionstore.protocol.TimestampUnit;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimestampParserTest {
  private static final ZoneId BERLIN = ZoneId.of("Europe/Berlin");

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
          1799222400.25,                  SECONDS, , 1799222400250000
          1799222400001,                  MILLISECONDS, , 1799222400001000
          ' 1799222400000123 ',           ,   ,              1799222400000123
          1799222400000123999,            NANOSECONDS, , 1799222400000123
          0,                              MICROSECONDS, , 0
          """)
  void convertsToMicroseconds(String text, TimestampUnit unit, ZoneId zone, long expectedMicros) {
    assertThat(createParser(unit, null, zone, null).parseMicros(text)).isEqualTo(expectedMicros);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          ,                  ,  ,              has no value
          1799222400,        ,  ,              --timestamp-unit
          9799222400000000,  SECONDS, , exceeds 64 bits
          -1,                SECONDS, , ISO 8601
          1.79922E+15,       MICROSECONDS, , ISO 8601
          01/02/2027,        ,  UTC,           ISO 8601
          2027-02-30T00:00Z, ,  ,              ISO 8601
          1969-12-31T23:59Z, ,  ,              before 1970
          2027-01-06 09:00,  ,  ,              --time-zone
          2026-10-25 02:30,  ,  Europe/Berlin, clock change
          20/03/2021 00:22,  ,  UTC,           --timestamp-format
          46632.0104166667,  ,  UTC,           serial date
          1799222400000,     ,  ,              Give --timestamp-unit ms
          20210320002200,    ,  UTC,           --timestamp-format
          23-Feb-22 06:34,   ,  UTC,           --timestamp-format
          2027-01-06 9:00 CST,, ,              --time-zone
          2027-01-06 9:00 IST,, UTC,           a zone name that UTC does not use
          2026-07-01 9:00 CET,, Europe/Berlin, does not use at that time
          2026-10-25 02:30,  ,  Europe/Berlin, --repeated-time earlier (+02:00) or later (+01:00)
          1799222400000,       SECONDS,      , probably in milliseconds (2027-01-06T08:00:00Z)
          1799222400000000,    SECONDS,      , --timestamp-unit us
          20270106080000,      MILLISECONDS, , is 2612-05-02T17:01:20Z
          +58985-01-06T08:00Z, ,             , after the year 9999
          202701060800,        SECONDS,      , --timestamp-format
          1799222400.5,        MILLISECONDS, , probably in seconds
          1799222400000000000, MICROSECONDS, , probably in nanoseconds
          1799222400000000,    NANOSECONDS,  , probably in microseconds
          2026-03-29 02:30,  ,  Europe/Berlin, clock change
          """)
  void rejectsInvalidOrAmbiguousValue(
      String text, TimestampUnit unit, ZoneId zone, String expectedText) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createParser(unit, null, zone, null).parseMicros(text))
        .withMessageContainingAll("'time'", expectedText);
  }

  @Test
  void readsSameTimeFromEachBuiltInFormatInAnyOrder() {
    List<String> texts =
        List.of(
            "2027-01-06 08:00:00 UTC",
            "2027-01-06 08:00:00 utc",
            "2027-01-06T08:00:00GMT",
            "2027-01-06 09:00:00 UTC+01:00",
            "2027-01-06 09:00:00 GMT+01:00",
            "2027-01-06 09:00:00 +0100 CET",
            "2027-01-06 08:00:00 +0000 UTC",
            "2027-01-06 17:00 Asia/Tokyo",
            "2027-01-06T17:00+09:00[Asia/Tokyo]",
            "2027-01-06T08:00:00,000Z",
            "20270106T080000Z",
            "20270106T1330+0530",
            "2027/1/6 9:00",
            "2027-01-06 9:00:00 AM",
            "06-Jan-2027 09:00:00.000",
            "6-JAN-2027 9:00",
            "06/Jan/2027:08:00:00 +0000",
            "Wed, 06 Jan 2027 08:00:00 GMT",
            "Wed Jan 06 2027 09:00:00 GMT+0100",
            "6 January 2027 09:00",
            "January 6, 2027, 1:00 pm +05:00",
            "Jan 6, 2027 9:00:00 AM");
    TimestampParser parser = createParser(null, null, BERLIN, null);

    assertThat(Stream.concat(texts.stream(), texts.reversed().stream()))
        .allSatisfy(text -> assertThat(parser.parseMicros(text)).isEqualTo(1799222400000000L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          23-Feb-2022 06:34:27.403 |                    |         | 2022-02-23T05:34:27.403Z
          2027-01-06T08:00:00,5Z   |                    |         | 2027-01-06T08:00:00.5Z
          20/03/2021 00:22         | dd/MM/yyyy HH:mm   |         | 2021-03-19T23:22:00Z
          3/20/21 1:22 pm          | M/d/yy h:mm a      |         | 2021-03-20T12:22:00Z
          20210320002200           | yyyyMMddHHmmss     |         | 2021-03-19T23:22:00Z
          20.03.2021               | dd.MM.uuuu         |         | 2021-03-19T23:00:00Z
          20.03.2021 00:22 +03     | dd.MM.yyyy HH:mm X |         | 2021-03-19T21:22:00Z
          2026-10-25 02:30         |                    | EARLIER | 2026-10-25T00:30:00Z
          2026-10-25 02:30         |                    | LATER   | 2026-10-25T01:30:00Z
          2026-10-25 02:30 CEST    |                    | LATER   | 2026-10-25T00:30:00Z
          25.10.2026 02:30 CET     | dd.MM.yyyy HH:mm z |         | 2026-10-25T01:30:00Z
          """)
  void appliesPatternAndRepeatedTime(
      String text, String pattern, RepeatedTime repeatedTime, Instant expectedTime) {
    assertThat(createParser(null, pattern, BERLIN, repeatedTime).parseMicros(text))
        .isEqualTo(ChronoUnit.MICROS.between(Instant.EPOCH, expectedTime));
  }

  @ParameterizedTest
  @CsvSource({
    "dd/MM/yy, 22/08/99",
    "dd/MM/uu, 01/01/70",
    "yyMMdd, 991231",
    "EEE d.M.yy, Sat 22.8.99"
  })
  void rejectsTwoDigitYearInFuture(String pattern, String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createParser(null, pattern, BERLIN, null).parseMicros(text))
        .withMessageContaining("two-digit year");
  }

  @ParameterizedTest
  @CsvSource({"20260922, SECONDS", "202609220800, MICROSECONDS", "20260922080000123, MICROSECONDS"})
  void rejectsCompactDateWithUnit(String text, TimestampUnit unit) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createParser(unit, null, null, null).parseMicros(text))
        .withMessageContaining("date without separators");
  }

  @ParameterizedTest
  @ValueSource(strings = {"30/02/2021 00:22", "03/20/2021 00:22", "1799222400000000"})
  void rejectsValueThatDoesNotMatchPattern(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createParser(null, "dd/MM/yyyy HH:mm", BERLIN, null).parseMicros(text))
        .withMessageContaining("the pattern of --timestamp-format");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"dd/MM/YYYY HH:mm", "dd/MM/yyyy hh:mm", "dd/mm/yyyy", "HH:mm", "%d/%m/%Y", ""})
  void rejectsIncompletePattern(String pattern) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TimeFormats.parsePattern(pattern))
        .withMessageContaining("does not determine a date and time");
  }

  private static TimestampParser createParser(
      TimestampUnit unit, String pattern, ZoneId zone, RepeatedTime repeatedTime) {
    return new TimestampParser(
        "time",
        new TimestampOptions(
            unit,
            pattern == null ? null : TimeFormats.parsePattern(pattern),
            zone,
            repeatedTime,
            /* allowsAnyTimestamp= */ false));
  }
}
