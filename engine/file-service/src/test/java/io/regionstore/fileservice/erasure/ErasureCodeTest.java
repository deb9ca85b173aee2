package io.regionstore.fileservice.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.StoredMessages;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.wire.ShardLayout;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.io.erasurecode.ErasureCoderOptions;
import org.apache.hadoop.io.erasurecode.rawcoder.RSRawEncoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureCodeTest {
  @ParameterizedTest
  @CsvSource({"RS_6_3, 1, 84", "RS_6_3, 5003, 84", "RS_4_3, 8, 35", "RS_4_3, 4096, 35"})
  void computesHadoopsShardsFromEverySufficientSubset(
      ErasureCode code, int length, int expectedSubsetCount) throws IOException {
    List<byte[]> shards = encodeWithHadoop(code, length);
    int subsetCount = 0;
    for (long mask = 0; mask < 1 << shards.size(); mask++) {
      if (Long.bitCount(mask) == code.getDataShardCount()) {
        subsetCount++;
        Map<Integer, byte[]> subset =
            BitSet.valueOf(new long[] {mask}).stream()
                .boxed()
                .collect(Collectors.toMap(index -> index, shards::get));
        code.streamIndexes()
            .forEach(
                index -> assertThat(code.computeShard(index, subset)).isEqualTo(shards.get(index)));
      }
    }
    assertThat(subsetCount).isEqualTo(expectedSubsetCount);
  }

  @ParameterizedTest
  @EnumSource
  void detectsFlippedBitInAnyShardByFingerprints(ErasureCode code) throws IOException {
    List<byte[]> shards = encodeWithHadoop(code, 8000);
    assertThat(code.isCodeWord(computeFingerprints(shards))).isTrue();
    for (byte[] shard : shards) {
      shard[777] ^= 4;
      assertThat(code.isCodeWord(computeFingerprints(shards))).isFalse();
      shard[777] ^= 4;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 0x123456789abcdef0L, Long.MAX_VALUE})
  void givesEachShardOfEachCodeItsOwnId(long fileId) {
    List<Long> shardIds =
        Stream.of(ErasureCode.values())
            .flatMap(code -> code.streamIndexes().map(index -> code.getShardId(fileId, index)))
            .toList();
    assertThat(shardIds)
        .hasSize(16)
        .doesNotHaveDuplicates()
        .allMatch(ShardIds::isShardId)
        .allMatch(id -> ShardIds.listOwnerIds(id).contains(fileId));
  }

  @Test
  void keepsStoredShardIds() {
    assertThat(ErasureCode.RS_6_3.getShardId(5, 1)).isEqualTo(0x8800000000000005L);
    assertThat(ErasureCode.RS_4_3.getShardId(5, 6)).isEqualTo(0xf800000000000005L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,b,c", "disk-10,disk-11,disk-1", "x😀,x😁,x😂", "same,same,same"})
  void restoresServerNamesFromLayout(String text) {
    List<String> names = List.of(text.split(","));
    byte[] stored = ShardLayouts.createLayout(ErasureCode.RS_6_3, names).toByteArray();
    assertThat(
            ShardLayouts.getServerNames(
                StoredMessages.parse(ShardLayout.parser(), stored, "a layout")))
        .isEqualTo(names);
  }

  private static List<Long> computeFingerprints(List<byte[]> shards) {
    return shards.stream()
        .map(
            shard -> {
              var digest = new ShardDigest();
              digest.addBytes(shard);
              return digest.createResponse().getFingerprint();
            })
        .toList();
  }

  private static List<byte[]> encodeWithHadoop(ErasureCode code, int length) throws IOException {
    byte[][] data = new byte[code.getDataShardCount()][];
    Arrays.setAll(data, index -> SimulatedFileCluster.createContent(index, length));
    byte[][] parity = new byte[ErasureCode.PARITY_SHARD_COUNT][length];
    new RSRawEncoder(new ErasureCoderOptions(data.length, parity.length)).encode(data, parity);
    return Stream.concat(Arrays.stream(data), Arrays.stream(parity)).toList();
  }
}
