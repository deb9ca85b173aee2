package io.regionstore.storage;

import io.regionstore.runtime.Feature;
import io.regionstore.runtime.Settings;
import io.regionstore.storage.file.FileFormat;
import io.regionstore.storage.job.CompactionPacer;
import java.util.function.Predicate;

/** Selects the format of new store files, by the settings, the feature level and the load. */
final class FormatPolicy {
  private final Predicate<Feature> isFeatureEnabled;
  private final CompactionPacer pacer;
  private final boolean isColumnarConfigured;
  private final boolean isColumnarUnderLoad;

  FormatPolicy(Settings settings, Predicate<Feature> isFeatureEnabled, CompactionPacer pacer) {
    this.isFeatureEnabled = isFeatureEnabled;
    this.pacer = pacer;
    isColumnarConfigured = settings.get(StorageSettings.COLUMNAR_BLOCKS);
    isColumnarUnderLoad = settings.get(StorageSettings.COLUMNAR_UNDER_LOAD);
  }

  boolean allowsColumnarBlocks() {
    return isColumnarConfigured && isFeatureEnabled.test(Feature.COLUMNAR_BLOCKS);
  }

  /** A busy server soon rewrites its new files, and the row format takes less CPU time. */
  boolean canAffordColumnarBlocks() {
    return isColumnarUnderLoad || !pacer.isBusy();
  }

  /** The template codec may be larger than zstd, so it needs the later conversion to columnar. */
  FileFormat selectFormat(boolean prefersColumnarBlocks) {
    if (!isFeatureEnabled.test(Feature.INDEX_STATISTICS)) {
      return FileFormat.BASE;
    }
    if (!allowsColumnarBlocks()) {
      return FileFormat.STATISTICS;
    }
    if (prefersColumnarBlocks) {
      return FileFormat.COLUMNAR;
    }
    return isFeatureEnabled.test(Feature.TEMPLATE_CODEC)
        ? FileFormat.TEMPLATE
        : FileFormat.STATISTICS;
  }
}
