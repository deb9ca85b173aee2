package io.regionstore.cli;

import io.regionstore.launcher.SystemCalls;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Standard output that reports write errors, which {@link System#out} hides. The JVM ignores
 * SIGPIPE, so this class ends the process when the reader of its pipe has gone.
 */
final class StandardOutput extends FileOutputStream {
  private static final int SIGPIPE_EXIT_STATUS = 141;

  private static final int FILE_DESCRIPTOR = 1;
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int PIPE_TYPE = 0x1000;
  private static final int REGULAR_FILE_TYPE = 0x8000;
  private static final int SOCKET_TYPE = 0xC000;
  private static final int POLL_INTERVAL_MILLIS = 1;

  private volatile @Nullable IOException firstFailure;

  StandardOutput() {
    super(FileDescriptor.out);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try {
      super.write(bytes, offset, length);
    } catch (IOException failure) {
      if ("Broken pipe".equals(failure.getMessage())) {
        exitAfterBrokenPipe();
      }
      var described =
          new IOException("cannot write to standard output: " + failure.getMessage(), failure);
      firstFailure = Objects.requireNonNullElse(firstFailure, described);
      throw described;
    }
  }

  Optional<IOException> findFailure() {
    return Optional.ofNullable(firstFailure);
  }

  /**
   * Returns once all written bytes are durable in a file, or have been read from a pipe or socket.
   */
  void awaitDelivery() throws IOException {
    int mode =
        (Integer) Files.getAttribute(Path.of("/proc/self/fd/" + FILE_DESCRIPTOR), "unix:mode");
    switch (mode & FILE_TYPE_MASK) {
      case REGULAR_FILE_TYPE -> getFD().sync();
      case PIPE_TYPE -> awaitEmptyQueue(/* isSocket= */ false);
      case SOCKET_TYPE -> awaitEmptyQueue(/* isSocket= */ true);
      default -> {} // A device, such as a terminal, has accepted the bytes.
    }
  }

  /** Unread bytes stay in a pipe whose reader has gone, while a socket discards them. */
  private static void awaitEmptyQueue(boolean isSocket) {
    boolean hasError = false;
    while (SystemCalls.countQueuedBytes(FILE_DESCRIPTOR, isSocket) > 0) {
      if (hasError) {
        exitAfterBrokenPipe();
      }
      hasError = SystemCalls.awaitError(FILE_DESCRIPTOR, POLL_INTERVAL_MILLIS);
    }
    if (isSocket && SystemCalls.awaitError(FILE_DESCRIPTOR, /* timeoutMillis= */ 0)) {
      exitAfterBrokenPipe();
    }
  }

  @SuppressWarnings("SystemExitOutsideMain") // Stands in for the signal.
  private static void exitAfterBrokenPipe() {
    System.exit(SIGPIPE_EXIT_STATUS);
  }
}
