package io.regionstore.cli;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;

/**
 * The writer of {@link StandardOutput}. picocli passes it on as a {@link PrintWriter}, which hides
 * the stream and its errors. The static methods also accept a writer to memory.
 */
final class StandardWriter extends PrintWriter {
  private static final String FAILURE_MESSAGE = "cannot write to standard output";

  private final StandardOutput stream;

  StandardWriter(StandardOutput stream) {
    super(
        new BufferedWriter(new OutputStreamWriter(stream, StandardCharsets.UTF_8)),
        /* autoFlush= */ true);
    this.stream = stream;
  }

  /**
   * Returns a writer to the destination of {@code output} that throws at the first failed write.
   */
  static Writer getThrowingWriter(PrintWriter output) {
    return output instanceof StandardWriter standard ? standard.out : output;
  }

  /** Flushes {@code output}, and throws if any write to it has failed. */
  static void checkOutput(PrintWriter output) throws IOException {
    if (output.checkError()) {
      throw output instanceof StandardWriter standard
          ? standard.stream.findFailure().orElseGet(() -> new IOException(FAILURE_MESSAGE))
          : new IOException(FAILURE_MESSAGE);
    }
  }

  /** As {@link #checkOutput}, and then {@link StandardOutput#awaitDelivery}. */
  static void awaitDelivery(PrintWriter output) throws IOException {
    checkOutput(output);
    if (output instanceof StandardWriter standard) {
      standard.stream.awaitDelivery();
    }
  }
}
