package io.regionstore.kafka;

import io.regionstore.client.FamilyDefinition;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.ConfigValue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks a connector's properties against the cluster, and attaches each error to its property. */
final class ConfigValidation {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfigValidation.class);

  private final List<ConfigValue> values;

  private ConfigValidation(List<ConfigValue> values) {
    this.values = values;
  }

  static Config validateProperties(Map<String, String> properties) {
    var validation = new ConfigValidation(SinkConfig.createDefinition().validate(properties));
    if (validation.isValid()) {
      var config = new SinkConfig(properties);
      validation.runCheck(SinkConfig.KEY_FIELDS, () -> RecordMapper.parseKeyFields(config));
      validation.runCheck(SinkConfig.TIMESTAMP_FIELD, () -> new TimestampField(config));
      validation.runCheck(SinkConfig.COLUMNS, () -> ColumnMapping.parseList(config));
      validation.runCheck(SinkConfig.CREDENTIAL, config::loadCredential);
      if (validation.isValid()) {
        validation.checkTable(config);
      }
    }
    return new Config(validation.values);
  }

  private void checkTable(SinkConfig config) {
    try (var client = RegionStoreClient.connect(config.createClientOptions())) {
      List<String> families =
          client.getAdmin().lookUpTable(config.getString(SinkConfig.TABLE)).families().stream()
              .map(FamilyDefinition::name)
              .toList();
      checkFamily(SinkConfig.FAMILY, config.getString(SinkConfig.FAMILY), families);
      if (isValid()) {
        ColumnMapping.parseList(config)
            .forEach(column -> checkFamily(SinkConfig.COLUMNS, column.family(), families));
      }
    } catch (RequestRefusedException unavailable) {
      // A standalone worker validates at every start, and exits after an error.
      LOGGER.warn("The table is not validated: {}", unavailable.getMessage());
    } catch (StoreException failure) {
      String property =
          switch (failure.getCode()) {
            case NOT_FOUND -> SinkConfig.TABLE;
            case PERMISSION_DENIED, UNAUTHENTICATED -> SinkConfig.CREDENTIAL;
            default -> SinkConfig.SEEDS;
          };
      addError(property, String.valueOf(failure.getMessage()));
    }
  }

  private void checkFamily(String property, String family, List<String> families) {
    if (!families.contains(family)) {
      addError(property, "the table has no family '%s', only %s".formatted(family, families));
    }
  }

  private void runCheck(String property, Runnable check) {
    try {
      check.run();
    } catch (ConfigException | StoreException failure) {
      addError(property, String.valueOf(failure.getMessage()));
    }
  }

  /** The message repeats {@code property}, because Connect's summary of the errors omits it. */
  private void addError(String property, String message) {
    values.stream()
        .filter(value -> value.name().equals(property))
        .forEach(value -> value.addErrorMessage(property + ": " + message));
  }

  private boolean isValid() {
    return values.stream().allMatch(value -> value.errorMessages().isEmpty());
  }
}
