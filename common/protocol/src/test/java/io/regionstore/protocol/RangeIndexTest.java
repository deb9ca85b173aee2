package io.regionstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  @Test
  void agreesWithALinearSearchOnKeysThatShareTheirFirstBytes() {
    var random = new Random(1);
    for (int round = 0; round < 500; round++) {
      List<ByteString> bounds =
          Stream.generate(() -> generateKey(random))
              .limit(8)
              .distinct()
              .sorted(KeyRange.KEY_ORDER)
              .toList();
      List<KeyRange> ranges =
          IntStream.range(0, bounds.size())
              .filter(start -> random.nextBoolean())
              .mapToObj(
                  start ->
                      new KeyRange(
                          bounds.get(start),
                          start + 1 < bounds.size() ? bounds.get(start + 1) : ByteString.EMPTY))
              .toList();
      var randomIndex = new RangeIndex<>(ranges, range -> range);
      for (int count = 0; count < 50; count++) {
        ByteString key = generateKey(random);
        assertThat(randomIndex.find(key.toByteArray(), 0, key.size()))
            .isEqualTo(ranges.stream().filter(range -> range.contains(key)).findAny().orElse(null));
      }
    }
  }

  @Test
  void replacesTheValuesThatStartInARange() {
    List<KeyRange> daughters = List.of(createRange("c", "d"), createRange("d", "f"));

    RangeIndex<KeyRange> changed =
        index
            .replaceValues(createRange("c", "f"), new RangeIndex<>(daughters, range -> range))
            .replaceValues(createRange("m", ""), new RangeIndex<>(List.of(), range -> range));

    assertThat(changed.getValues())
        .containsExactly(createRange("", "c"), daughters.get(0), daughters.get(1));
    assertThat(changed.find(new byte[] {'e'}, 0, 1)).isEqualTo(daughters.get(1));
    assertThat(changed.find(new byte[] {'m'}, 0, 1)).isNull();
    assertThat(find("e")).isEqualTo(createRange("c", "f"));
  }

  /** Returns up to 10 bytes that are 0x00 or 0xFF, and mostly equal. */
  private static ByteString generateKey(Random random) {
    byte[] key = new byte[random.nextInt(11)];
    int usualByte = -random.nextInt(2);
    for (int offset = 0; offset < key.length; offset++) {
      key[offset] = (byte) (random.nextInt(8) == 0 ? ~usualByte : usualByte);
    }
    return ByteString.copyFrom(key);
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
