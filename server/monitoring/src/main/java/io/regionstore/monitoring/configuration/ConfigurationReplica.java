package io.regionstore.monitoring.configuration;

import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.NodeRelease;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.FeatureGate;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.StoreException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One process's copy of the configuration record. Thread-safe. */
public final class ConfigurationReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfigurationReplica.class);

  private final NodeRelease release;
  private final SettingTarget settingTarget;
  private final Consumer<StoreException> refusalHandler;
  private final FeatureGate features = new FeatureGate(FeatureGate.UNKNOWN_LEVEL);
  private volatile ConfigurationRecord record = ConfigurationRecord.getDefaultInstance();

  /** {@code refusalHandler} ends the process, whose {@code release} is too old for the cluster. */
  public ConfigurationReplica(
      NodeRelease release, SettingTarget settingTarget, Consumer<StoreException> refusalHandler) {
    this.release = release;
    this.settingTarget = settingTarget;
    this.refusalHandler = refusalHandler;
  }

  public FeatureGate getFeatures() {
    return features;
  }

  SettingTarget getSettingTarget() {
    return settingTarget;
  }

  public NodeRelease getRelease() {
    return release;
  }

  /** Returns a record of revision 0 before the first {@link #applyRecord}. */
  public ConfigurationRecord getRecord() {
    return record;
  }

  /**
   * Also accepts a lower revision, as after a return to a copy of the cluster. Returns false, after
   * a call to the refusal handler, if the level is too high for this release.
   */
  public synchronized boolean applyRecord(ConfigurationRecord newRecord) {
    int level = newRecord.getFeatureLevel();
    if (level > release.getSupportedFeatureLevel()) {
      var refusal =
          new StoreException(
              ErrorCode.INVALID_ARGUMENT,
              "the cluster has feature level %d, and release %s supports at most level %d: a finalized upgrade has no downgrade, so install the release that the other processes run"
                  .formatted(level, release.getVersion(), release.getSupportedFeatureLevel()));
      refusalHandler.accept(refusal);
      return false;
    }
    if (level > features.getLevel()) {
      LOGGER.info("release {} runs at featureLevel={}", release.getVersion(), level);
      features.raiseLevel(level);
    }
    if (!newRecord.getSettingsMap().equals(record.getSettingsMap())) {
      settingTarget.applyValues(newRecord.getSettingsMap());
    }
    record = newRecord;
    return true;
  }

  public void reportMetrics(MetricSink sink) {
    sink.addGauge(
        "feature.level",
        "The cluster's feature level as this process knows it, or 0",
        features.getLevel());
    sink.addGauge(
        "supported.feature.level",
        "The highest feature level that this process supports",
        release.getSupportedFeatureLevel(),
        "version",
        release.getVersion());
  }
}
