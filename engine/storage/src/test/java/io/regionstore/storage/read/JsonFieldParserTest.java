package io.regionstore.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JsonFieldParserTest {
  private static final String EDIT_CHARACTERS = "00159-+.eE\"\\,:{}[] \n\tanu\0\177\303\251";

  /** A new parser has no template, so it gives the result of the JSON library. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'v':1.50}",
        "{'id':'WDB9123456789012345','a':[10,-0.5,{'v':7}],'b':true,'c':null,'v':-35.2,'v':9}",
        " { 'a long member name, 1' : 'x\\n' , 'e' : 1e5,\n 'v' : 123456789012345678.5 }"
      })
  void templatesGiveTheResultsAndErrorsOfAFullParse(String pattern) {
    String json = pattern.replace('\'', '"');
    var random = new SplittableRandom(1);
    for (int round = 0; round < 400; round++) {
      var parser = new JsonFieldParser("v");
      parseText(parser, json);
      parseText(parser, json);
      assertThat(parser.getTemplateCount()).isEqualTo(1);
      for (int attempt = 0; attempt < 25; attempt++) {
        String text = editText(json, random);
        assertThat(parseText(parser, text))
            .as(text)
            .isEqualTo(parseText(new JsonFieldParser("v"), text));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "-0.50", "999999999999999999"})
  void parsesDecimalBytesLikeText(String number) {
    var random = new SplittableRandom(1);
    for (int attempt = 0; attempt < 3_000; attempt++) {
      String text = editText(number, random);
      byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
      assertThat(describeResult(() -> NumberParser.parseDecimal(bytes, 0, bytes.length)))
          .isEqualTo(describeResult(() -> NumberParser.parseText(text)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'v':5,'a':1,garbage",
        "{'v':5,'a':1,'b':[2}",
        "{'v':5,'a':1,'b':'open",
        "{'v':5} trailing",
        "{'v':5}{'v':6}",
        "{'a':5} trailing"
      })
  void rejectsMalformedTextAfterTheField(String pattern) {
    var parser = new JsonFieldParser("v");
    assertThat(parseText(parser, "{\"v\":5}")).isEqualTo("5");
    assertThat(parseText(parser, "{\"v\":5,\"a\":1,\"b\":[2]} ")).isEqualTo("5");

    assertThat(parseText(parser, pattern.replace('\'', '"'))).isEqualTo("error");
  }

  static String editText(String original, SplittableRandom random) {
    var text = new StringBuilder(original);
    for (int editCount = random.nextInt(1, 3); editCount > 0; editCount--) {
      int offset = random.nextInt(text.length() + 1);
      int index = random.nextInt(EDIT_CHARACTERS.length());
      int endOffset = random.nextInt(20) == 0 ? text.length() : offset + random.nextInt(2);
      text.replace(offset, endOffset, EDIT_CHARACTERS.substring(index, index + random.nextInt(2)));
    }
    return text.toString();
  }

  private static String parseText(JsonFieldParser parser, String text) {
    byte[] bytes = ("..." + text + "1},\"}").getBytes(StandardCharsets.ISO_8859_1);
    return describeResult(() -> parser.parseField(bytes, 3, text.length()));
  }

  private static String describeResult(Supplier<@Nullable BigDecimal> parse) {
    try {
      return String.valueOf(parse.get());
    } catch (NumberFormatException _) {
      return "error";
    }
  }
}
