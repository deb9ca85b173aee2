package io.regionstore.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;

/**
 * Standard output that reports write errors, which {@link System#out} hides. The JVM ignores
 * SIGPIPE, so this class ends the process when the reader of its pipe has gone.
 */
final class StandardOutput extends FileOutputStream {
  private static final int SIGPIPE_EXIT_STATUS = 141;

  StandardOutput() {
    super(FileDescriptor.out);
  }

  @Override
  @SuppressWarnings("SystemExitOutsideMain") // Stands in for the signal.
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try {
      super.write(bytes, offset, length);
    } catch (IOException failure) {
      if ("Broken pipe".equals(failure.getMessage())) {
        System.exit(SIGPIPE_EXIT_STATUS);
      }
      throw failure;
    }
  }
}
