package io.regionstore.importexport;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import org.junit.jupiter.api.Test;

class FieldTextTest {
  @Property(seed = "1")
  void anyBytesRoundTrip(@ForAll byte[] bytes) {
    assertThat(FieldText.encodeText(FieldText.formatForSpreadsheet(bytes), true)).isEqualTo(bytes);
  }

  @Property(seed = "1")
  void noCellStartsFormula(
      @ForAll @Chars({'=', '+', '-', '@', ';', ' ', '\t', '"', '\\', 'x', '3', 'd'}) String value) {
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    String field = FieldText.formatForSpreadsheet(bytes);

    assertThat(FieldText.encodeText(field, true)).isEqualTo(bytes);
    if (!field.matches("-3+")) {
      assertThat(field).doesNotContainPattern("(^|;)[\\s\"]*[-=+@]");
    }
  }

  @Test
  void negativeNumberStaysReadable() {
    assertThat(FieldText.formatForSpreadsheet("-12.5".getBytes(StandardCharsets.UTF_8)))
        .isEqualTo("-12.5");
  }
}
