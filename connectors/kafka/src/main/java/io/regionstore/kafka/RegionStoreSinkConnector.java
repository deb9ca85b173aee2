package io.regionstore.kafka;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/** Writes each record of its topics to one row of a table. */
public final class RegionStoreSinkConnector extends SinkConnector {
  static final String VERSION =
      Objects.requireNonNullElse(
          RegionStoreSinkConnector.class.getPackage().getImplementationVersion(), "unknown");

  private Map<String, String> properties = Map.of();

  @Override
  public String version() {
    return VERSION;
  }

  @Override
  public ConfigDef config() {
    return SinkConfig.createDefinition();
  }

  @Override
  public Config validate(Map<String, String> properties) {
    return ConfigValidation.validateProperties(properties);
  }

  @Override
  public void start(Map<String, String> properties) {
    this.properties = new HashMap<>(properties);
  }

  @Override
  public Class<? extends Task> taskClass() {
    return RegionStoreSinkTask.class;
  }

  @Override
  public List<Map<String, String>> taskConfigs(int maxTaskCount) {
    return Collections.nCopies(maxTaskCount, properties);
  }

  @Override
  public void stop() {}
}
