package io.regionstore.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.Futures;
import io.regionstore.storage.FileAccess;
import io.regionstore.storage.TestData;
import io.regionstore.storage.row.Slice;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class ChecksumScannerTest {
  @ParameterizedTest
  @EnumSource(FileFormat.class)
  void acceptsIntactFileInChunksOfAnyLength(FileFormat format) {
    byte[] content = writeTwoStoreFiles(format);

    for (int chunkLength : List.of(1, 7, 13, 1000, content.length)) {
      assertThat(isValid(content, chunkLength)).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource(FileFormat.class)
  void rejectsInversionOfAnyByteAndTruncation(FileFormat format) {
    byte[] content = writeTwoStoreFiles(format);

    for (int offset = 0; offset < content.length; offset++) {
      byte[] changedContent = content.clone();
      changedContent[offset] = (byte) ~content[offset];
      assertThat(isValid(changedContent, 1000)).as("offset=%d", offset).isFalse();
    }
    assertThat(isValid(Arrays.copyOf(content, content.length - 1), 1000)).isFalse();
  }

  /**
   * The key determines the first block's checksum, which starts with a zero in some of the files.
   */
  @ParameterizedTest
  @EnumSource(FileFormat.class)
  void acceptsRestoredFileWithZerosBeforeItsStoreFiles(FileFormat format) {
    int leadingZeroCount = 0;
    for (int index = 0; index < 1000; index++) {
      var buffer = new FileBuffer(/* maxMetadataBytes= */ 0);
      var output = new MemoryOutput(new ByteArrayOutputStream());
      var endOffsets = new ArrayList<Integer>();
      for (int count = 0; count < 4; count++) {
        writeStoreFile(buffer, format, "key" + index);
        buffer.drainTo(output).join();
        endOffsets.add(output.content().size());
      }
      byte[] content = output.content().toByteArray();
      leadingZeroCount += content[endOffsets.getFirst()] == 0 ? 1 : 0;
      assertThat(isValid(content, 1000)).isTrue();

      Arrays.fill(content, 0, endOffsets.get(0), (byte) 0);
      Arrays.fill(content, endOffsets.get(1), endOffsets.get(2), (byte) 0);
      assertThat(isValid(content, 1 + index)).isTrue();
      content[endOffsets.get(2)] ^= 1;
      assertThat(isValid(content, 1000)).isFalse();
    }
    assertThat(leadingZeroCount).isPositive();
  }

  private static boolean isValid(byte[] content, int chunkLength) {
    var scanner = new ChecksumScanner();
    for (int offset = 0; offset < content.length; offset += chunkLength) {
      scanner.addBytes(
          Arrays.copyOfRange(content, offset, Math.min(content.length, offset + chunkLength)));
    }
    return scanner.isValid();
  }

  /** The last row has a value block. */
  private static void writeStoreFile(FileBuffer buffer, FileFormat format, String keyPrefix) {
    var writer =
        new StoreFileWriter(
            buffer, 128, /* seriesPrefixLength= */ 0, format, format.createCompressor());
    for (int index = 10; index < 40; index++) {
      var cell = new TestData.Cell(1, "q", 1, "v".repeat(index < 39 ? 10 : 5000));
      writer.addRow(
          Slice.wrap(TestData.toBytes(keyPrefix + index)),
          Slice.wrap(TestData.packMutations(List.of(cell))));
    }
    writer.finishRows();
    writer.finishFile();
  }

  private static byte[] writeTwoStoreFiles(FileFormat format) {
    var buffer = new FileBuffer(/* maxMetadataBytes= */ 0);
    writeStoreFile(buffer, format, "key");
    writeStoreFile(buffer, format, "key");
    var output = new MemoryOutput(new ByteArrayOutputStream());
    buffer.drainTo(output).join();
    return output.content().toByteArray();
  }

  private record MemoryOutput(ByteArrayOutputStream content) implements FileAccess.FileOutput {
    @Override
    public long getFileId() {
      return 1;
    }

    @Override
    public CompletableFuture<Void> append(byte[] bytes, int offset, int length) {
      content.write(bytes, offset, length);
      return Futures.completedVoid();
    }

    @Override
    public CompletableFuture<Void> finish() {
      return Futures.completedVoid();
    }

    @Override
    public void abandon() {}
  }
}
