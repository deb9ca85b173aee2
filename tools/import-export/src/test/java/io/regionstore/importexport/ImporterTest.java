package io.regionstore.importexport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.protocol.ByteText;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the readers make of a file, without a cluster. */
class ImporterTest {
  private final List<String> rows = new ArrayList<>();
  private final List<String> messages = new ArrayList<>();
  private boolean hasSingleHeader;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "van,time,depot\nv1,5,Süd\n",
        "\uFEFFvan,time,depot\r\nv1,5,Süd\r\n",
        "van,time,depot\rv1,5,Süd",
        "van;time;depot\nv1;5;Süd\n",
        "VAN,Time,depot\nv1,5,Süd\n",
        "depot\tvan\ttime\nSüd\tv1\t5\n",
        "\"Report\nvan,time,depot\",,\nvan,time,depot\nv1,5,Süd\n",
        "\"Report\n\"van\",\"time\",\"depot\"\nv1,5,Süd\n",
        "van,\"time\", depot\nv1, 5, Süd\n",
        "\"van\", \"time\", \"depot\",\n\"v1\", \"5\", \"Süd\",\n",
        "van, time, depot,\nv1, 5, Süd,\n",
        "van,time, \"depot\"\nv1,5, \"Süd\"\n",
        ",van,time,depot\n0,v1,5,Süd\n",
        "\"\",\"\",\"van\",\"time\",\"depot\"\n\"a\",\"1\",\"v1\",5,\"Süd\"\n",
        "sep=;\nvan;time;depot\nv1;5;Süd\n",
        "Fleet report, May,,\n,,\n\nvan,time,depot\n\nv1,5,Süd\n,,\n \n",
        "\"van\",\"time\",\"depot\",,\n\"v1\",\"5\",\"Süd\",,\n",
        "van, time, depot\nv1, 5, \"Süd\"\n",
        "\n{\"van\": \"v1\", \"time\": 5, \"f:depot\": \"Süd\", \"note\": null}\r\n"
      })
  void readsSameRowFromEachForm(String text) throws IOException {
    readText(text);

    assertThat(rows).containsExactly("v1#5 depot=Süd");
    assertThat(messages).allMatch(message -> message.startsWith("skipped"));
  }

  @Test
  void byteOrderMarkOrOptionSelectsEncoding() throws IOException {
    String text = "van,time,depot\nv1,5,Süd\n";
    readBytes(text.getBytes(StandardCharsets.UTF_16), StandardCharsets.UTF_8);
    readBytes(text.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.ISO_8859_1);
    readBytes(text.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);

    assertThat(rows).containsExactly("v1#5 depot=Süd", "v1#5 depot=Süd");
    assertThat(messages).singleElement().asString().startsWith("2: ").contains("--encoding");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "van,time,\"Speed\n\n(km/h)\"\nv1,5,50\nv2\n",
        "van,time,\"Speed\r\n\r\n(km/h)\"\r\nv1,5,50\r\nv2\r\n",
        "\"Speed\n\n(km/h)\";van;time\r\n50;v1;5\r\nv2\r\n",
        "van, \"Speed\n\n(km/h)\", time\nv1, 50, 5\nv2\n"
      })
  void readsHeaderWithQuotedLineBreaks(String text) throws IOException {
    readText(text);

    assertThat(rows).containsExactly("v1#5 Speed\\x0a\\x0a(km/h)=50");
    assertThat(messages).singleElement().asString().startsWith("5: ");
  }

  @Test
  void rejectsHeaderWithUnclosedQuote() {
    assertThatThrownBy(() -> readText("van,time,\"speed\nv1,5,50\n"))
        .hasMessageContaining("line 1 has an unclosed");
    assertThat(rows).isEmpty();
  }

  @Test
  void trimsOnlyUnquotedFieldsUnderAPaddedHeader() throws IOException {
    readText("van,time,\"Size, \"\"EU\"\"\"\nv1,1, a \n");
    readText("van,time, \"size\"\nv2,2, b \n");
    readText("van, \"time\", size\nv3, 3, \" c \"\n");

    assertThat(rows).containsExactly("v1#1 Size, \"EU\"= a ", "v2#2 size= b ", "v3#3 size= c ");
  }

  @Test
  void rejectsTwoNamesOfOneColumn() throws IOException {
    assertThatThrownBy(() -> readText("van,time,f:speed,speed\nv1,1,50,60\n"))
        .hasMessageContaining("'f:speed' and 'speed' name the same column");

    readText("{\"van\":\"v1\",\"time\":1,\"f:speed\":50,\"speed\":60}");
    assertThat(rows).isEmpty();
    assertThat(messages).singleElement().asString().contains("name the same column");
  }

  @Test
  void rejectsTheHeadersOfConcatenatedFiles() throws IOException {
    readText(
        "VAN,time,depot\nv1,1,a\nVAN,time,depot\n\uFEFFVAN,time,depot\n\uFEFF\"VAN\",\"time\",\"depot\"\n");

    assertThat(rows).containsExactly("v1#1 depot=a");
    assertThat(messages).hasSize(3).allMatch(message -> message.endsWith("it repeats the header"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "van,battery,speed",
        "battery,van,speed",
        "van,fuel,speed,",
        "VAN,speed,battery",
        "van,speed,battery,fuel",
        "van,a,b,c,d,fuel",
        "van,speed,2027",
        ",van,speed,fuel",
        "van,battery,co2",
        "battery,van,tire"
      })
  void stopsAtHeaderWithOtherColumns(String header) {
    assertThatThrownBy(() -> readColumns("van,speed,fuel\nv1,1,2\n" + header + "\nv2,3,4\n", "van"))
        .hasMessageContaining("line 3 is a header");
    assertThat(rows).containsExactly("v1 speed=1 fuel=2");
  }

  @Test
  void acceptsValuesThatEqualColumnNames() throws IOException {
    readColumns("van,kind,alert,speed\nv1,van,speed,80\nvan,car,none,7\n", "van");

    assertThat(rows)
        .containsExactly("v1 kind=van alert=speed speed=80", "van kind=car alert=none speed=7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          email     | email,phone,first,second;kim,555-0100,phone,email;ada,,email,phone
          word,next | word,next,count;a,van,12;next,word,57;word,next,3
          word,next | word,next,time;word,next,2027-01-05T08:00:05Z
          word      | word,translation;wood,Holz;word,Wort
          id        | id,ID,x;a,b,c;id,1,1
          word      | word,count;the,100;word,57
          word      | word,count,share;the,100,0.5;word,2027,0.1
          word      | word,count;the,100;of,NA;word,NA
          word      | word,count;the,100;word,
          word      | word,count;the,91000;of,40000;word,1987
          word      | word,count;the,2100;of,1990;word,1987
          word      | word,score;the,0.5123;word,0.2019
          word      | word,frequency;the,0.05;word,8.1e-05
          word      | word,count,frequency;the,5000,0.05;word,8,8e-05
          word      | word,score;the,.51;word,.02
          word      | word,share;the,5.1%;word,0.2%
          word      | Word,Translation;wood,Holz;word,Wort
          item      | item,price;pen,$1.50;item,$2.00
          item      | item,weight;pen,12 g;item,1.5 kg
          tag       | tag,created;java,2020-01-05;tag,2021-03-04
          tag       | tag,first,last;java,1995,2020;tag,2001,2021
          van       | van,kind,year;v1,car,2020;v2,van,2021
          van       | van,kind;v1,car;v2,van
          """)
  void acceptsRowsThatResembleHeader(String keyColumns, String lines) throws IOException {
    readColumns(lines.replace(';', '\n') + "\n", keyColumns);

    assertThat(messages).isEmpty();
    assertThat(rows).hasSize(lines.split(";", -1).length - 1);
  }

  @Test
  void acceptsAmbiguousRowOnlyWithSingleHeader() throws IOException {
    String text = "word,next,kind\nnext,word,noun\n";
    assertThatThrownBy(() -> readColumns(text, "word,next"))
        .hasMessageContaining("--single-header");

    hasSingleHeader = true;
    readColumns(text, "word,next");

    assertThat(rows).containsExactly("next#word kind=noun");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name,depot;Kim,north;name,shift;Ada,late",
        "name,depot;kim,north;name,shift;ada,late",
        "name,depot;Kim,North;Name,Shift;Ada,Late",
        "name,depot;Kim,North;name,Shift;Ada,Late",
        "Name,Depot;Kim,North;Name,Shift;Ada,Late"
      })
  void stopsAtHeaderThatSharesOneNameAmongRecordsWithoutDigits(String lines) {
    assertStopsAtThirdLine(lines, "name");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          van      | van,speed;v1,80;van,2027;v2,410
          van      | van,speed,fuel;v1,80,40;van,1,2;v2,410,7
          van      | van,speed,fuel;red,80,40;van,2026,2027;blue,410,7
          van      | van,2024,2025;red,80,40;van,2026,2027;blue,410,7
          van      | van,1,2;red,80,40;van,3,4;blue,410,7
          van      | van,speed;red,80;van,2027-01-05;blue,410
          van      | van,speed,fuel;red,80,40;van,co2,pm10;blue,410,7
          van      | van,speed,fuel;red,80,40;van,co2,10;blue,410,7
          van      | van,speed;red,80;co2,van;410,blue
          van      | van,speed;red,80;2027,van;410,blue
          column-1 | ,speed,fuel;1,80,40;,co2,pm10;2,410,7
          column-1 | ,speed,fuel;1,80,40;,2026,2027;2,410,7
          column-1 | ,speed,fuel;1,80,40;,battery,tire;2,410,7
          """)
  void stopsAtHeaderWhoseNamesHaveDigits(String keyColumns, String lines) {
    assertStopsAtThirdLine(lines, keyColumns);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          city,kind | city,kind,owner;rome,bus,Kim;city,kind,Driver;oslo,tram,Ada
          id        | id,Owner;red,Kim;id,Driver;blue,Ada
          sample    | sample,K;s1,4.1;sample,Na;s2,140
          product   | product,EU;pen,41;product,NA;cup,140
          column-1  | ,K;s1,4.1;,Na;s2,140
          column-1  | ,speed,fuel;1,80,40;,load,load;2,410,7
          van       | van,speed;red,80;van,2027;blue,410
          van       | van,2026;red,91000;van,2027;blue,410
          van       | van,speed,fuel;red,3980,4000;van,2026,2027;blue,410,7
          van       | van,distance;red,1980;van,co2;blue,410
          van       | van,distance;red,91000;van,2027-01-05;blue,410
          van       | van,speed;red,80;van,50%;blue,410
          van       | van,25%;red,8%;van,50%;blue,9%
          van       | van,2024,note;v1,80,late;van,1,remark;v2,410,early
          id        | id,name,revenue;1,Acme,120000;id,city,2027;1,Oslo,35
          id        | id,name,joined;1,Kim,2020-01-05;id,team,2027;1,North,35
          city,kind | city,kind,riders;rome,bus,700000;city,kind,2027;rome,bus,35
          """)
  void stopsAtHeaderWhoseNamesAreValidValuesElsewhere(String keyColumns, String lines) {
    assertStopsAtThirdLine(lines, keyColumns);
  }

  @Test
  void acceptsSortedWordCountThatStartsWithNumbers() throws IOException {
    var text = new StringBuilder("word,count\n");
    for (int number = 0; number < 2_000; number++) {
      text.append(number).append(",1\n");
    }
    readColumns(text + "the,100\nword,57\n", "word");

    assertThat(rows).hasSize(2_002);
  }

  private void assertStopsAtThirdLine(String lines, String keyColumns) {
    assertThatThrownBy(() -> readColumns(lines.replace(';', '\n') + "\n", keyColumns))
        .hasMessageContaining("line 3 is a header");
    assertThat(rows).hasSize(1);
  }

  /** The third line equals a row of a word count, or of a table whose values are column names. */
  @ParameterizedTest
  @Tag("expected-failure")
  @ValueSource(
      strings = {
        "van,speed;red,80;van,10;blue,410",
        "van,distance;red,8000;van,2027;blue,410",
        "van,rate;red,0.0123;van,2027;blue,410",
        "van,depot;red,north;shift,van;late,blue"
      })
  void stopsAtHeaderWhoseNamesResembleValues(String lines) throws IOException {
    readColumns(lines.replace(';', '\n') + "\n", "van");

    assertThat(rows).hasSize(3);
  }

  /** The third line equals a row of a dictionary, as "word,Wort" under "Word,Translation". */
  @Test
  @Tag("expected-failure")
  void stopsAtCapitalizedHeaderWithLowercaseKeyName() throws IOException {
    readColumns("User,City\nkim,Paris\nuser,Team\nada,North\n", "user");

    assertThat(rows).hasSize(3);
  }

  /** The third line equals a later header with a repeated name, such as ",load,load". */
  @Test
  @Tag("expected-failure")
  void skipsRecordWithBlankUnnamedKeyAndErrorValues() {
    assertStopsAtThirdLine(",speed,fuel;1,80,40;,#DIV/0!,#DIV/0!;2,41,7", "column-1");
  }

  /** The third line equals a later header, such as "name,shift" or "product,NA". */
  @ParameterizedTest
  @Tag("expected-failure")
  @ValueSource(
      strings = {
        "word,translation;door,porte;word,mot",
        "word,count;the,100;word,NA",
        "word,2019,2020;the,500,600;word,57,NA",
        "word,count,created;the,5,2020-01-05;word,NA,2021-03-04"
      })
  void acceptsRowWhoseValuesResembleNames(String lines) {
    assertStopsAtThirdLine(lines, "word");
  }

  @ParameterizedTest
  @ValueSource(strings = {",NA,NA", ",NA,", ",null,N/A", ",unknown,unknown", ",unknown,30", ",5,6"})
  void skipsTextRecordWithBlankUnnamedKey(String record) throws IOException {
    readColumns(",speed,fuel\n1,80,40\n" + record + "\n2,70,30\n", "column-1");

    assertThat(rows).containsExactly("1 speed=80 fuel=40", "2 speed=70 fuel=30");
    assertThat(messages).singleElement().asString().startsWith("3: the key column");
  }

  @Test
  void stopsAtHeaderWithAnotherColumnOrder() {
    assertThatThrownBy(() -> readColumns("van,speed,fuel\nv1,1,2\nvan,fuel,speed\nv2,3,4\n", "van"))
        .hasMessageContaining("line 3 is a header with the columns in another order");
    assertThat(rows).containsExactly("v1 speed=1 fuel=2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "van,speed,note;v1,1,;v2,12,5,;v3,3,| 3",
        "van,speed,note;v2,12,5,;v1,1,;v3,3,| 2",
        "van,speed,note;v1,1,,;v3,3,,;v2,12,5,,| 4",
        "van,speed,note,;v1,1,;v2,12,5,;v3,3,| 3"
      })
  void rejectsShiftedRecordWhoseLastColumnIsEmpty(String lines, int expectedLineNumber)
      throws IOException {
    readColumns(lines.replace(';', '\n') + "\n", "van");

    assertThat(rows).containsExactly("v1 speed=1 note=", "v3 speed=3 note=");
    assertThat(messages).singleElement().asString().startsWith(expectedLineNumber + ": it has ");
  }

  @ParameterizedTest
  @CsvSource({"'',''", "'',','", "',',''"})
  void countsNoFieldsOfRepeatedHeader(String firstEnd, String secondEnd) throws IOException {
    readColumns(
        "van,speed%s\nv1,1,\nv2,2,\nvan,speed%s\nv3,3,\n".formatted(firstEnd, secondEnd), "van");

    assertThat(rows).containsExactly("v1 speed=1", "v2 speed=2", "v3 speed=3");
    assertThat(messages).singleElement().asString().endsWith("it repeats the header");
  }

  @Test
  void reportsLeadingRecordsThatProveToHaveSurplusField() {
    assertThatThrownBy(() -> readColumns("van,speed,note\nv1,1,5,\nv2,2,5,\nv3,3,\n", "van"))
        .hasMessageContaining("the records from line 2 on were read with 4");
  }

  @Test
  void rejectsEscapedSeparatorInAKeyColumn() {
    var mapping =
        new ColumnMapping(
            new ImportOptions(
                List.of("van", "time"),
                List.of(),
                "",
                "",
                TimestampOptions.DEFAULT,
                StandardCharsets.UTF_8,
                true,
                hasSingleHeader,
                100),
            List.of("f"));

    assertThatThrownBy(() -> mapping.createKey(_ -> "a\\x23b"))
        .hasMessageContaining("separates the parts of a key");
  }

  @Test
  void valuesAreStoredAsWritten() throws IOException {
    readText("van,time,a,b,c\nv1,007,C:\\x64,\"x\r\n\"\"y\",\n");
    readText("{\"van\":\"v2\",\"time\":1.10,\"a\":1e3,\"b\":{\"c\": [1]},\"d\":true}");

    assertThat(rows)
        .containsExactly("v1#007 a=C:\\x64 b=x\r\n\"y c=", "v2#1.10 a=1e3 b={\"c\": [1]} d=true");
  }

  @Test
  void lineNumbersCountTitlesBlankLinesAndQuotedBreaks() throws IOException {
    readText(
        "Title\n\nvan,time,depot\nv1,1,\"a\nb\"\n\nv2,2\nv3,,x\nv#4,4,x\nv5,5,x,y\nvan,time,depot\nv6 ,6,x\n");

    assertThat(rows).hasSize(1);
    assertThat(messages)
        .zipSatisfy(
            List.of(
                "skipped 1",
                "7: it has 2",
                "8: the key column 'time'",
                "9: the key column 'van'",
                "10: the header has no name",
                "11: it repeats",
                "12: the key column"),
            (message, expectedStart) -> assertThat(message).startsWith(expectedStart));
  }

  @Test
  void rejectsJsonLineThatIsNestedTooDeeply() throws IOException {
    for (int arrayCount : List.of(999, 1000, 100_000)) {
      String arrays = "[".repeat(arrayCount) + "]".repeat(arrayCount);
      readText("{\"van\":\"v\",\"time\":1,\"a\":" + arrays + "}");
    }

    assertThat(rows).hasSize(1);
    assertThat(messages)
        .hasSize(2)
        .containsOnly(
            "1: the JSON exceeds a limit: Document nesting depth (1001) exceeds the maximum allowed (1000)");
  }

  @Test
  void badJsonLineDoesNotAffectNextLine() throws IOException {
    String valid = "{\"van\":\"v\",\"time\":1,\"a\":2}";
    readText(
        String.join(
            "\n",
            "// comment",
            "{\"van\":",
            valid + valid,
            "7",
            "{\"van\":1,\"van\":2}",
            "{\"time\":1}",
            valid));

    assertThat(rows).containsExactly("v#1 a=2");
    assertThat(messages)
        .extracting(message -> message.charAt(0))
        .containsExactly('1', '2', '3', '4', '5', '6');
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          vehicle,time,a/v,1,2               | Line 1 is 'vehicle,time,a'
          van,time,a,a/v,1,2,3               | 'a' twice
          van,time,a/v,1,2/v,2,"x/v,3,4/     | after line 2 has an unclosed
          van,time,a/v,1,"x"y/               | after line 1 has an unclosed or misplaced quote
          [{"van": 1}]                       | got an array
          /                                  | empty
          """)
  void unreadableFileFailsWithCause(String lines, String expectedText) {
    assertThatThrownBy(() -> readText(lines.replace('/', '\n')))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedText);
  }

  @Test
  void skipsColumnsByNameOrPosition() throws IOException {
    readColumns("van,Driver,,speed,Driver\nv1,Kim,x,50,Lee\n", "van", "driver", "column-3");
    readColumns("{\"van\":\"v2\",\"driver\":{\"id\":1},\"speed\":60}", "van", "driver");

    assertThat(rows).containsExactly("v1 speed=50", "v2 speed=60");
    assertThat(messages).isEmpty();
  }

  @Test
  void storesNothingIfSkippedColumnIsMisspelledOrNested() throws IOException {
    assertThatThrownBy(() -> readColumns("van,driver,speed\nv1,Kim,50\n", "van", "drivr"))
        .hasMessageContaining("[van, drivr]");
    readColumns("{\"van\":\"v2\",\"driver\":{\"id\":1}}", "van", "driver.id");

    assertThat(rows).isEmpty();
    assertThat(messages).singleElement().asString().contains("nested field 'driver.id'");
  }

  @Test
  void rejectsRepeatedHeaderWithSkippedUnnamedColumn() throws IOException {
    readColumns("van,,speed\nv1,x,50\nvan,,speed\n", "van", "column-2");

    assertThat(rows).containsExactly("v1 speed=50");
    assertThat(messages).containsExactly("3: it repeats the header");
  }

  @Test
  void takesKeyFromUnnamedIndexColumn() throws IOException {
    readColumns(",speed\nv1,50\n", "column-1");

    assertThat(rows).containsExactly("v1 speed=50");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          vehicle.vehicle.id | {"trip":{"id":"t"},"vehicle":{"label":[1],"id":"v1"}}
          vehicle.1.id       | [{"id":"v0"},{"id":"v1"}]
          vehicle.1.0        | [["v0"],["v1"]]
          vehicle.host.name  | {"host":{},"host.name":"v1"}
          """)
  void takesKeyFromNestedFieldAndStoresItsParent(String keyColumn, String nestedJson)
      throws IOException {
    readColumns("{\"vehicle\":" + nestedJson + "}\n{\"vehicle\":null,\"a\":1}", keyColumn);

    assertThat(rows).containsExactly("v1 vehicle=" + nestedJson);
    assertThat(messages).containsExactly("2: the key column '" + keyColumn + "' has no value");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NaN", "Infinity", "-Infinity", "nan", "inf"})
  void namesNumberThatJsonDoesNotAllow(String number) throws IOException {
    readText("{\"van\":\"v\",\"time\":1,\"a\":[" + number + "]}");

    assertThat(messages).singleElement().asString().startsWith("1: it has the number " + number);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "+1",
        "/* c */ 1",
        "01",
        ".5",
        "1.",
        "'a'",
        "1,",
        "[1}",
        "\"\t\"",
        "\u001e1",
        "None"
      })
  void omitsParserApiFromSyntaxError(String value) throws IOException {
    readText("{\"van\":\"v\",\"time\":1,\"a\":" + value + "}");

    assertThat(messages).singleElement().asString().doesNotContain("Feature", "enabl", "Source");
  }

  private void readColumns(String text, String keyColumns, String... skippedColumns)
      throws IOException {
    Importer.readRecords(
        new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)),
        new ImportOptions(
            List.of(keyColumns.split(",")),
            List.of(skippedColumns),
            "",
            "",
            TimestampOptions.DEFAULT,
            StandardCharsets.UTF_8,
            false,
            hasSingleHeader,
            100),
        List.of("f"),
        new RecordingConsumer(row -> rows.add(formatRow(row)), messages));
  }

  private void readText(String text) throws IOException {
    readBytes(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
  }

  private void readBytes(byte[] bytes, Charset encoding) throws IOException {
    Importer.readRecords(
        new ByteArrayInputStream(bytes),
        new ImportOptions(
            List.of("van", "time"),
            List.of(),
            "",
            "",
            TimestampOptions.DEFAULT,
            encoding,
            false,
            hasSingleHeader,
            100),
        List.of("f"),
        new RecordingConsumer(row -> rows.add(formatRow(row)), messages));
  }

  private static String formatRow(InputRow row) {
    return ByteText.format(row.key())
        + row.cells().stream()
            .map(cell -> " " + ByteText.format(cell.qualifier()) + "=" + cell.getValueAsString())
            .collect(Collectors.joining());
  }
}
