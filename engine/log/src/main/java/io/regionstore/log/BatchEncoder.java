package io.regionstore.log;

import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Feature;
import io.regionstore.runtime.FeatureGate;
import io.regionstore.runtime.Futures;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Produces the stored form of batches, one at a time. A large batch is compressed on another
 * thread, because that would take a tenth of a busy event loop. Owned by the event loop.
 */
final class BatchEncoder {
  /** A smaller batch is compressed in less time than two thread switches take. */
  private static final int MIN_OFFLOADED_BYTES = 96 << 10;

  private record Result(Batch batch, ByteBuffer bytes) {}

  private final Environment environment;
  private final boolean usesCompression;
  private final Runnable completionListener;

  /** Belongs to the log executor while {@link #isCompressing}. */
  private final BatchCompressor compressor;

  private boolean isCompressing;
  private @Nullable Result lastResult;

  BatchEncoder(
      Environment environment,
      boolean usesCompression,
      FeatureGate features,
      Runnable completionListener) {
    this.environment = environment;
    compressor = new BatchCompressor(() -> features.isEnabled(Feature.TEMPLATE_CODEC));
    this.usesCompression = usesCompression;
    this.completionListener = completionListener;
  }

  /**
   * Returns the encoding of {@code batch}, which is finished. It is valid until the next call. If
   * it returns null, it runs the completion listener when it should be called again.
   */
  @Nullable ByteBuffer tryEncode(Batch batch) {
    if (isCompressing) {
      return null;
    }
    Result result = lastResult;
    lastResult = null;
    if (result != null && result.batch.equals(batch)) {
      return result.bytes;
    }
    ByteBuffer plain = ByteBuffer.wrap(batch.getBytes(), 0, batch.getSizeBytes());
    if (!usesCompression) {
      return plain;
    }
    if (batch.getSizeBytes() < MIN_OFFLOADED_BYTES) {
      return compressor.compressBatch(plain);
    }
    isCompressing = true;
    Futures.logFailure(
        Futures.computeOn(
                environment.getLogExecutor(),
                environment.getEventLoop(),
                () -> compressor.compressBatch(plain))
            .whenComplete(
                (compressed, failure) -> {
                  isCompressing = false;
                  lastResult = new Result(batch, failure == null ? compressed : plain);
                  completionListener.run();
                }),
        "compressing a log batch");
    return null;
  }
}
