package io.regionstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class RangeIndexTest {
  private final RangeIndex<KeyRange> index =
      new RangeIndex<>(
          List.of(createRange("m", ""), createRange("", "c"), createRange("c", "f")),
          range -> range);

  @Test
  void findsTheRangeThatHoldsAKey() {
    assertThat(find("")).isEqualTo(createRange("", "c"));
    assertThat(find("c")).isEqualTo(createRange("c", "f"));
    assertThat(find("f")).isNull();
    assertThat(find("m")).isEqualTo(createRange("m", ""));
  }

  @Test
  void findsTheRangeThatHoldsTheKeysJustBelowAKey() {
    assertThat(findBelow("c")).isEqualTo(createRange("", "c"));
    assertThat(findBelow("f")).isEqualTo(createRange("c", "f"));
    assertThat(findBelow("m")).isNull();
    assertThat(findBelow("")).isEqualTo(createRange("m", ""));
  }

  private KeyRange find(String key) {
    byte[] padded = ("~" + key + "~").getBytes(StandardCharsets.UTF_8);
    return index.find(padded, 1, key.length());
  }

  private KeyRange findBelow(String key) {
    return index.findBelow(key.getBytes(StandardCharsets.UTF_8));
  }

  private static KeyRange createRange(String start, String end) {
    return new KeyRange(ByteString.copyFromUtf8(start), ByteString.copyFromUtf8(end));
  }
}
