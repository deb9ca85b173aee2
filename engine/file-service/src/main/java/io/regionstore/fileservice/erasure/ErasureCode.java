package io.regionstore.fileservice.erasure;

import io.regionstore.fileservice.wire.ShardLayout;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A systematic Reed-Solomon code, widest first. The data shards are contiguous slices of the file,
 * padded with zeros to one length. Parity shard {@code i} is the sum of each data shard {@code j}
 * divided by {@code i ^ j}. That is a Cauchy matrix, so any three shards may be lost.
 */
public enum ErasureCode {
  RS_6_3(6, 0),
  RS_4_3(4, 9);

  public static final int PARITY_SHARD_COUNT = 3;

  private final int dataShardCount;
  private final int firstSlot;

  ErasureCode(int dataShardCount, int firstSlot) {
    this.dataShardCount = dataShardCount;
    this.firstSlot = firstSlot;
  }

  /** Throws {@code CORRUPTED} if {@code layout} names no code. */
  public static ErasureCode fromLayout(ShardLayout layout) {
    for (ErasureCode code : values()) {
      if (code.dataShardCount == layout.getDataShardCount()) {
        return code;
      }
    }
    throw new StoreException(
        ErrorCode.CORRUPTED, "no erasure code has dataShardCount=" + layout.getDataShardCount());
  }

  /** Returns the widest code that leaves one of {@code domainCount} failure domains for repair. */
  public static Optional<ErasureCode> selectCode(int domainCount) {
    return Arrays.stream(values()).filter(code -> code.getShardCount() < domainCount).findFirst();
  }

  /** Returns the widest code whose shards fit into {@code domainCount} failure domains. */
  public static Optional<ErasureCode> selectFittingCode(int domainCount) {
    return selectCode(domainCount + 1);
  }

  public int getDataShardCount() {
    return dataShardCount;
  }

  public int getShardCount() {
    return dataShardCount + PARITY_SHARD_COUNT;
  }

  public Stream<Integer> streamIndexes() {
    return IntStream.range(0, getShardCount()).boxed();
  }

  public long getShardId(long fileId, int shardIndex) {
    return ShardIds.createShardId(
        fileId, firstSlot + Objects.checkIndex(shardIndex, getShardCount()));
  }

  /** Returns a multiple of 8. */
  public long getShardLength(long fileLength) {
    return Math.ceilDiv(fileLength, dataShardCount * Long.BYTES) * Long.BYTES;
  }

  /** Computes a range of a shard from the same range of as many shards as there are data shards. */
  public byte[] computeShard(int shardIndex, Map<Integer, byte[]> rangesByIndex) {
    if (rangesByIndex.size() != dataShardCount) {
      throw new IllegalArgumentException(
          "%s cannot decode from indexes=%s".formatted(this, rangesByIndex.keySet()));
    }
    List<int[]> rows = rangesByIndex.keySet().stream().map(this::createGeneratorRow).toList();
    return GaloisField.combineInputs(
        GaloisField.solveCombination(rows, createGeneratorRow(shardIndex)),
        List.copyOf(rangesByIndex.values()));
  }

  /** As {@link #computeShard}, from the data shards in order. */
  public byte[] encodeShard(int shardIndex, List<byte[]> dataRanges) {
    return GaloisField.combineInputs(createGeneratorRow(shardIndex), dataRanges);
  }

  /** Returns whether the {@link ShardDigest} fingerprints of all shards form a code word. */
  public boolean isCodeWord(List<Long> fingerprints) {
    List<byte[]> words =
        fingerprints.stream()
            .map(it -> ByteBuffer.allocate(Long.BYTES).putLong(it).array())
            .toList();
    return streamIndexes()
        .allMatch(
            index ->
                Arrays.equals(
                    words.get(index), encodeShard(index, words.subList(0, dataShardCount))));
  }

  private int[] createGeneratorRow(int shardIndex) {
    int[] row = new int[dataShardCount];
    if (shardIndex < dataShardCount) {
      row[shardIndex] = 1;
    } else {
      Arrays.setAll(row, dataIndex -> GaloisField.invertElement(shardIndex ^ dataIndex));
    }
    return row;
  }
}
