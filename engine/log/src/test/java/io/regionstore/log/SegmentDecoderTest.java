package io.regionstore.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.compression.Codec;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SegmentDecoderTest {
  private static final int SEED_COUNT = 2_000;

  /** An encoded segment, and for each of its entries the offset at which its batch ends. */
  private record EncodedSegment(byte[] bytes, List<ByteString> entries, List<Integer> endOffsets) {}

  private static EncodedSegment encodeRandomSegment(Random random) {
    var output = new ByteArrayOutputStream();
    List<ByteString> entries = new ArrayList<>();
    List<Integer> endOffsets = new ArrayList<>();
    for (int batchCount = random.nextInt(1, 6); batchCount > 0; batchCount--) {
      var batch = new Batch(entries.size() + 1, 0, new byte[BatchHeader.SIZE_BYTES]);
      int entryCount = random.nextInt(1, 5);
      for (int index = 0; index < entryCount; index++) {
        byte[] entry = new byte[random.nextInt(40)];
        random.nextBytes(entry);
        batch.addEntry(entry, 0, entry.length);
        entries.add(ByteString.copyFrom(entry));
      }
      batch.finish();
      output.write(batch.getBytes(), 0, batch.getSizeBytes());
      endOffsets.addAll(Collections.nCopies(entryCount, output.size()));
    }
    return new EncodedSegment(output.toByteArray(), entries, endOffsets);
  }

  private static void decodeInRandomChunks(byte[] bytes, Random random, List<ByteString> output) {
    var decoder =
        new SegmentDecoder(
            1,
            (lsn, entry, offset, length) -> {
              assertThat(lsn).isEqualTo(output.size() + 1);
              output.add(ByteString.copyFrom(entry, offset, length));
            });
    int offset = 0;
    while (offset < bytes.length) {
      int endOffset = Math.min(bytes.length, offset + 1 + random.nextInt(1 << random.nextInt(9)));
      byte[] chunk = Arrays.copyOfRange(bytes, offset, endOffset);
      for (int chunkOffset = 0; chunkOffset < chunk.length; ) {
        chunkOffset = decoder.decodeNextBatch(chunk, chunkOffset);
      }
      offset = endOffset;
    }
  }

  @Test
  void decodesExactlyTheCompleteBatchesOfAnyPrefix() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new Random(seed);
      EncodedSegment segment = encodeRandomSegment(random);
      int length = segment.bytes().length - (seed % 2) * random.nextInt(segment.bytes().length);
      int expectedCount = (int) segment.endOffsets().stream().filter(end -> end <= length).count();
      List<ByteString> entries = new ArrayList<>();
      decodeInRandomChunks(Arrays.copyOf(segment.bytes(), length), random, entries);
      assertThat(entries)
          .as("seed=%d", seed)
          .isEqualTo(segment.entries().subList(0, expectedCount));
    }
  }

  @Test
  void reportsAnyChangedByteAsCorruptionAndYieldsNoWrongEntry() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new Random(seed);
      EncodedSegment segment = encodeRandomSegment(random);
      segment.bytes()[random.nextInt(segment.bytes().length)] ^= (byte) random.nextInt(1, 256);
      List<ByteString> entries = new ArrayList<>();
      assertThatThrownBy(() -> decodeInRandomChunks(segment.bytes(), random, entries), "%d", seed)
          .matches(failure -> StoreException.getCode(failure) == ErrorCode.CORRUPTED);
      assertThat(entries).isEqualTo(segment.entries().subList(0, entries.size()));
    }
  }

  @Test
  void decodesCompressedBatchesOfVaryingSize() {
    var compressor = new BatchCompressor(/* allowsTemplates= */ () -> true);
    var output = new ByteArrayOutputStream();
    List<ByteString> expectedEntries = new ArrayList<>();
    for (int repeatCount : List.of(2_000, 1, 9_000, 3_000)) {
      ByteString entry = ByteString.copyFromUtf8(("count=" + repeatCount).repeat(repeatCount));
      var batch = new Batch(expectedEntries.size() + 1, 0, new byte[BatchHeader.SIZE_BYTES]);
      batch.addEntry(entry.toByteArray(), 0, entry.size());
      batch.finish();
      ByteBuffer encoded =
          compressor.compressBatch(ByteBuffer.wrap(batch.getBytes(), 0, batch.getSizeBytes()));
      output.write(encoded.array(), 0, encoded.limit());
      expectedEntries.add(entry);
    }
    List<ByteString> entries = new ArrayList<>();
    decodeInRandomChunks(output.toByteArray(), new Random(1), entries);

    assertThat(output.size()).isLessThan(2_000);
    assertThat(entries).isEqualTo(expectedEntries);
  }

  @Test
  void decodesBatchesInTheTemplateCodec() {
    var random = new Random(1);
    var compressor = new BatchCompressor(/* allowsTemplates= */ () -> true);
    var output = new ByteArrayOutputStream();
    List<ByteString> expectedEntries = new ArrayList<>();
    List<Codec> codecs = new ArrayList<>();
    for (int batchCount = 0; batchCount < 6; batchCount++) {
      var batch = new Batch(expectedEntries.size() + 1, 0, new byte[BatchHeader.SIZE_BYTES]);
      for (int entryCount = 0; entryCount < 100; entryCount++) {
        var text = new StringBuilder("readings:");
        for (char name = 'g'; name < 'p'; name++) {
          text.append(" %c=%016x".formatted(name, random.nextLong()));
        }
        ByteString entry = ByteString.copyFromUtf8(text.toString());
        batch.addEntry(entry.toByteArray(), 0, entry.size());
        expectedEntries.add(entry);
      }
      batch.finish();
      ByteBuffer encoded =
          compressor.compressBatch(ByteBuffer.wrap(batch.getBytes(), 0, batch.getSizeBytes()));
      output.write(encoded.array(), 0, encoded.limit());
      codecs.add(BatchHeader.decode(encoded.array(), 0).codec());
    }
    List<ByteString> entries = new ArrayList<>();
    decodeInRandomChunks(output.toByteArray(), random, entries);

    assertThat(codecs).startsWith(Codec.ZSTD).endsWith(Codec.TEMPLATE);
    assertThat(entries).isEqualTo(expectedEntries);
  }

  @Test
  void rejectsRandomPayloadWithValidChecksums() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new Random(seed);
      int payloadBytes = random.nextInt(1, 100);
      byte[] bytes = new byte[BatchHeader.SIZE_BYTES + payloadBytes];
      random.nextBytes(bytes);
      Codec codec = List.of(Codec.values()).get(seed % Codec.values().length);
      BatchHeader.writeHeader(bytes, bytes.length, 1, codec);
      assertThatThrownBy(() -> decodeInRandomChunks(bytes, random, new ArrayList<>()))
          .hasMessageContaining(codec != Codec.NONE ? "compressed log batch" : "invalid length");
    }
  }

  /** HBASE-22324. */
  @Test
  void decodesLsnsAcrossThe32BitLimits() {
    for (long firstLsn : List.of((1L << 31) - 1, (1L << 32) - 1)) {
      var batch = new Batch(firstLsn, 0, new byte[BatchHeader.SIZE_BYTES]);
      batch.addEntry(new byte[1], 0, 1);
      batch.addEntry(new byte[1], 0, 1);
      batch.finish();
      List<Long> lsns = new ArrayList<>();
      new SegmentDecoder(firstLsn, (lsn, _, _, _) -> lsns.add(lsn))
          .decodeNextBatch(Arrays.copyOf(batch.getBytes(), batch.getSizeBytes()), 0);
      assertThat(lsns).containsExactly(firstLsn, firstLsn + 1);
    }
  }
}
