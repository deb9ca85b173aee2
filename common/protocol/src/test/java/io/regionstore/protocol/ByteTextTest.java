package io.regionstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ByteTextTest {
  @Property(seed = "1")
  void parsesWhatItFormats(@ForAll byte[] bytes) {
    assertThat(ByteText.parse(ByteText.format(bytes))).isEqualTo(bytes);
  }

  @Test
  void keepsTextAndEscapesOtherBytes() {
    assertThat(ByteText.format("caf\u00e9 C:\\temp".getBytes(StandardCharsets.UTF_8)))
        .isEqualTo("caf\u00e9 C:\\temp");
    assertThat(ByteText.format(new byte[] {0, 'a', (byte) 0xff, '\n'}))
        .isEqualTo("\\x00a\\xff\\x0a");
    assertThat(ByteText.format("\\x41".getBytes(StandardCharsets.UTF_8))).isEqualTo("\\x5cx41");
  }
}
