package io.regionstore.importexport;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of rows that is written once and then read. On POSIX systems it has no name
 * while it is open, so a killed process leaves nothing behind.
 */
final class SpilledRun implements Closeable {
  private static final int BUFFER_BYTES = 128 << 10;

  private final FileChannel channel;
  private final CodedOutputStream output;
  private @Nullable CodedInputStream input;
  private long rowCount;
  private long remainingRowCount;

  private SpilledRun(FileChannel channel) {
    this.channel = channel;
    output = CodedOutputStream.newInstance(Channels.newOutputStream(channel), BUFFER_BYTES);
  }

  static SpilledRun create(Path directory) throws IOException {
    Path path = Files.createTempFile(directory, "regionstore-sort-", ".run");
    return new SpilledRun(FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE));
  }

  void writeRow(byte[] key, byte[] cells) throws IOException {
    output.writeByteArrayNoTag(key);
    output.writeByteArrayNoTag(cells);
    rowCount++;
  }

  void startReading() throws IOException {
    output.flush();
    remainingRowCount = rowCount;
    input =
        CodedInputStream.newInstance(Channels.newInputStream(channel.position(0)), BUFFER_BYTES);
  }

  boolean hasRow() {
    return remainingRowCount > 0;
  }

  /** Starts the next row. {@link #readCells} must follow. */
  byte[] readKey() throws IOException {
    remainingRowCount--;
    // The stream would otherwise fail after 2 GiB.
    requireNonNull(input).resetSizeCounter();
    return input.readByteArray();
  }

  byte[] readCells() throws IOException {
    return requireNonNull(input).readByteArray();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
