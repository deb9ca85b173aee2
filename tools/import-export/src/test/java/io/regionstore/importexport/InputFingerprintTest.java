package io.regionstore.importexport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.io.Writer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputFingerprintTest {
  /** The value is a part of stored load ids, so it is the same in every release. */
  private static final long EXPECTED_VALUE = 0x9add5ba7dff6979fL;

  @ParameterizedTest
  @ValueSource(strings = {"k,q\na,1\nb,2\n", "k,q\r\nb,2\r\n\r\na,1", "q;k\n1;\"a\"\n2;b\n"})
  void ignoresOrderAndFormatting(String text) throws IOException {
    assertThat(computeFingerprint(text)).isEqualTo(EXPECTED_VALUE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"k,q\na,2\nb,1\n", "k,r\na,1\nb,2\n", "k,q\na,1\nb,2\nb,2\n"})
  void differsForOtherRecords(String text) throws IOException {
    assertThat(computeFingerprint(text)).isNotEqualTo(EXPECTED_VALUE);
  }

  private static long computeFingerprint(String text) throws IOException {
    var fingerprint = new InputFingerprint();
    fingerprint.wrapReader(new StringReader(text)).transferTo(Writer.nullWriter());
    return fingerprint.getValue();
  }
}
