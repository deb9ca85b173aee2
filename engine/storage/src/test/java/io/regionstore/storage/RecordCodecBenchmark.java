package io.regionstore.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.runtime.compression.AdaptiveCompressor.Payload;
import io.regionstore.runtime.compression.Codec;
import io.regionstore.runtime.compression.RecordCompressor;
import io.regionstore.storage.TestData.Row;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;

/**
 * Prints stored bytes and CPU nanoseconds per row of a {@link RecordCompressor}, without and with
 * templates, on one thread. Times are the best of several alternating rounds. The arguments are
 * those of {@link ColumnarBenchmark}.
 */
final class RecordCodecBenchmark {
  private static final int BLOCK_BYTES = 8 << 10;
  private static final int FILE_ROW_COUNT = 10_000;
  private static final int ROUND_COUNT = 8;

  private final List<byte[]> entries;
  private final boolean allowsTemplates;
  private long storedBytes;
  private long templateContentBytes;
  private long encodeNanos = Long.MAX_VALUE;
  private long decodeNanos = Long.MAX_VALUE;

  private record Block(Payload payload, byte[] array, int contentLength) {}

  private RecordCodecBenchmark(List<byte[]> entries, boolean allowsTemplates) {
    this.entries = entries;
    this.allowsTemplates = allowsTemplates;
  }

  static void main(String[] arguments) throws IOException, DataFormatException {
    for (String argument : arguments) {
      String[] parts = argument.split(":", 2);
      List<byte[]> entries =
          ColumnarBenchmark.loadRows(parts[0], parts.length > 1 ? Integer.parseInt(parts[1]) : 3000)
              .stream()
              .map(RecordCodecBenchmark::encodeEntry)
              .toList();
      var general = new RecordCodecBenchmark(entries, false);
      var templates = new RecordCodecBenchmark(entries, true);
      for (int round = 0; round < ROUND_COUNT; round++) {
        general.runRound();
        templates.runRound();
      }
      double rowCount = entries.size();
      System.out.printf(
          "%-20s bytes=%.1f/%.1f encode=%.0f/%.0f decode=%.0f/%.0f template=%d%%%n",
          argument,
          general.storedBytes / rowCount,
          templates.storedBytes / rowCount,
          general.encodeNanos / rowCount,
          templates.encodeNanos / rowCount,
          general.decodeNanos / rowCount,
          templates.decodeNanos / rowCount,
          100
              * templates.templateContentBytes
              / entries.stream().mapToLong(entry -> entry.length).sum());
    }
  }

  private static byte[] encodeEntry(Row row) {
    var entry = new ByteWriter(0);
    entry.writeField(row.key().getBytes(ISO_8859_1));
    entry.writeField(TestData.packMutations(row.cells()).toByteArray());
    return entry.toByteArray();
  }

  private void runRound() throws DataFormatException {
    var blocks = new ArrayList<Block>();
    long startNanos = getCpuNanos();
    for (int index = 0; index < entries.size(); index += FILE_ROW_COUNT) {
      encodeFile(entries.subList(index, Math.min(entries.size(), index + FILE_ROW_COUNT)), blocks);
    }
    encodeNanos = Math.min(encodeNanos, getCpuNanos() - startNanos);
    byte[] content = new byte[4 * BLOCK_BYTES];
    storedBytes = 0;
    templateContentBytes = 0;
    startNanos = getCpuNanos();
    for (Block block : blocks) {
      Codec codec = block.payload.codec();
      codec.decompress(block.array, 0, block.payload.length(), content, block.contentLength);
      storedBytes += block.payload.length();
      templateContentBytes += codec == Codec.TEMPLATE ? block.contentLength : 0;
    }
    decodeNanos = Math.min(decodeNanos, getCpuNanos() - startNanos);
  }

  /** Doubles the block size while there is a template, as a store file's writer does. */
  private void encodeFile(List<byte[]> fileEntries, List<Block> blocks) {
    var compressor = new RecordCompressor(() -> allowsTemplates);
    var content = new ByteWriter(0);
    var output = new ByteWriter(Codec.getMaxPayloadLength(4 * BLOCK_BYTES));
    for (int index = 0; index < fileEntries.size(); index++) {
      content.writeBytes(fileEntries.get(index), 0, fileEntries.get(index).length);
      if (content.getLength() >= (compressor.hasTemplate() ? 2 : 1) * BLOCK_BYTES
          || index == fileEntries.size() - 1) {
        Payload payload =
            compressor.compress(content.getArray(), 0, content.getLength(), output.getArray(), 0);
        blocks.add(
            new Block(
                payload, Arrays.copyOf(output.getArray(), payload.length()), content.getLength()));
        content.truncate(0);
      }
    }
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
