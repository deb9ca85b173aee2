package io.regionstore.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.Futures;
import io.regionstore.storage.FileAccess;
import io.regionstore.storage.TestData;
import io.regionstore.storage.row.Slice;
import java.io.ByteArrayOutputStream;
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

  private static boolean isValid(byte[] content, int chunkLength) {
    var scanner = new ChecksumScanner();
    for (int offset = 0; offset < content.length; offset += chunkLength) {
      scanner.addBytes(
          Arrays.copyOfRange(content, offset, Math.min(content.length, offset + chunkLength)));
    }
    return scanner.isValid();
  }

  /** The last row of each file has a value block. */
  private static byte[] writeTwoStoreFiles(FileFormat format) {
    var buffer = new FileBuffer(/* maxMetadataBytes= */ 0);
    for (int count = 0; count < 2; count++) {
      var writer =
          new StoreFileWriter(
              buffer, 128, /* seriesPrefixLength= */ 0, format, format.createCompressor());
      for (int index = 10; index < 40; index++) {
        var cell = new TestData.Cell(1, "q", 1, "v".repeat(index < 39 ? 10 : 5000));
        writer.addRow(
            Slice.wrap(TestData.toBytes("key" + index)),
            Slice.wrap(TestData.packMutations(List.of(cell))));
      }
      writer.finishRows();
      writer.finishFile();
    }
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
