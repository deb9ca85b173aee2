package io.regionstore.fileservice.erasure;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Feature;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Decides which files are old and large enough for erasure coding. */
public final class ConversionPolicy {
  private final ProcessContext context;
  private final Supplier<Optional<Duration>> minAge;
  private final long minSizeBytes;

  public ConversionPolicy(ProcessContext context) {
    this.context = context;
    this.minAge = context.settings().watchValue(FileServiceSettings.ERASURE_CODING_AGE);
    this.minSizeBytes =
        Math.max(1, context.settings().get(FileServiceSettings.ERASURE_CODING_MIN_SIZE));
  }

  public static long getWallClockSeconds(Environment environment) {
    return TimeUnit.MICROSECONDS.toSeconds(environment.getWallClockMicros());
  }

  /**
   * Returns a thread-safe predicate of the replicated files that are due now. A wrong clock only
   * changes when a file is converted, and a time far in the future counts as old.
   */
  public Predicate<FileRecord> createDuePredicate() {
    Optional<Duration> age = minAge.get();
    if (age.isEmpty() || !context.features().isEnabled(Feature.ERASURE_CODING)) {
      return _ -> false;
    }
    long nowSeconds = getWallClockSeconds(context.environment());
    return file ->
        !file.getIsLogSegment()
            && !file.hasShards()
            && file.getSealedLength() >= minSizeBytes
            && Math.abs(nowSeconds - file.getWriteTimeSeconds()) > age.get().toSeconds();
  }
}
