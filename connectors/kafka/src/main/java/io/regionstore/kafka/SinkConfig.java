package io.regionstore.kafka;

import static org.apache.kafka.common.config.ConfigDef.NO_DEFAULT_VALUE;

import io.regionstore.client.ClientOptions;
import io.regionstore.rpc.Credential;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigDef.NonEmptyString;
import org.apache.kafka.common.config.ConfigDef.NonNullValidator;
import org.apache.kafka.common.config.ConfigDef.Range;
import org.apache.kafka.common.config.ConfigDef.ValidString;
import org.jspecify.annotations.Nullable;

/** The properties of one connector. */
final class SinkConfig extends AbstractConfig {
  static final String SEEDS = "regionstore.seeds";
  static final String CREDENTIAL = "regionstore.credential";
  static final String TABLE = "regionstore.table";
  static final String FAMILY = "regionstore.family";
  static final String KEY_FIELDS = "regionstore.key.fields";
  static final String COLUMNS = "regionstore.columns";
  static final String TIMESTAMP_FIELD = "regionstore.timestamp.field";
  static final String TIMESTAMP_UNIT = "regionstore.timestamp.unit";
  static final String BUFFER_BYTES = "regionstore.buffer.bytes";
  static final String OPERATION_TIMEOUT = "regionstore.operation.timeout.ms";

  /** Kafka's default, and under the group protocol {@code consumer} a broker's minimum. */
  private static final int SESSION_TIMEOUT_MILLIS = 45_000;

  /** A broker's default under the group protocol {@code consumer}. */
  private static final int HEARTBEAT_INTERVAL_MILLIS = 5_000;

  private static final int MAX_POLL_INTERVAL_MILLIS = 300_000;

  private final @Nullable AbstractConfig workerConfig;

  SinkConfig(Map<String, String> properties) {
    this(properties, /* workerConfig= */ null);
  }

  SinkConfig(Map<String, String> properties, @Nullable AbstractConfig workerConfig) {
    super(createDefinition(), properties, /* doLog= */ false);
    this.workerConfig = workerConfig;
  }

  static ConfigDef createDefinition() {
    var nonEmpty = new NonEmptyString();
    var nonNull = new NonNullValidator();
    return new ConfigDef()
        .define(
            SEEDS,
            ConfigDef.Type.STRING,
            NO_DEFAULT_VALUE,
            nonEmpty,
            Importance.HIGH,
            "Masters or region servers, as HOST:PORT,...")
        .define(
            CREDENTIAL,
            ConfigDef.Type.STRING,
            "",
            nonNull,
            Importance.HIGH,
            "The directory of a client credential on every worker. It turns on TLS.")
        .define(
            TABLE,
            ConfigDef.Type.STRING,
            NO_DEFAULT_VALUE,
            nonEmpty,
            Importance.HIGH,
            "The existing table that receives the rows.")
        .define(
            FAMILY,
            ConfigDef.Type.STRING,
            NO_DEFAULT_VALUE,
            nonEmpty,
            Importance.HIGH,
            "The family of every column that does not name one.")
        .define(
            KEY_FIELDS,
            ConfigDef.Type.LIST,
            RecordField.KEY,
            nonNull,
            Importance.HIGH,
            "The fields that are joined with # to form the row key.")
        .define(
            COLUMNS,
            ConfigDef.Type.LIST,
            List.of(),
            nonNull,
            Importance.MEDIUM,
            "The fields to store, each as FIELD, FIELD=QUALIFIER or FIELD=FAMILY:QUALIFIER. By default, all top-level fields except those of the row key and timestamp.")
        .define(
            TIMESTAMP_FIELD,
            ConfigDef.Type.STRING,
            RecordField.TIMESTAMP,
            nonNull,
            Importance.MEDIUM,
            "The field that holds the timestamp of the record's cells.")
        .define(
            TIMESTAMP_UNIT,
            ConfigDef.Type.STRING,
            "",
            ValidString.in("", "s", "ms", "us", "ns"),
            Importance.MEDIUM,
            "The unit of a timestamp field that holds a number.")
        .define(
            BUFFER_BYTES,
            ConfigDef.Type.LONG,
            32L << 20,
            Range.atLeast(1),
            Importance.LOW,
            "The estimated heap of a task's unacknowledged records at which it stops consuming.")
        .define(
            OPERATION_TIMEOUT,
            ConfigDef.Type.INT,
            30_000,
            Range.between(1, 120_000),
            Importance.LOW,
            "How long the client retries a row before the task logs a warning and resends it.");
  }

  @Nullable Credential loadCredential() {
    String directory = getString(CREDENTIAL);
    return directory.isEmpty() ? null : Credential.load(Path.of(directory));
  }

  /** Returns whether Connect may change a record after its conversion. A filter changes none. */
  boolean hasTransformation() {
    return listTransformations().stream().anyMatch(transformation -> !transformation.isFilter());
  }

  /** Returns whether no byte of a consumed key reaches the sink. */
  boolean isKeyReplaced() {
    // A custom transformation may copy the key to the value first.
    return !hasCustomTransformation()
        && listTransformations().stream().anyMatch(TransformationConfig::isKeyReplacement);
  }

  private boolean hasCustomTransformation() {
    return listTransformations().stream().anyMatch(TransformationConfig::isCustom);
  }

  List<TransformationConfig> listTransformations() {
    return TransformationConfig.parseList(originals(), "transforms").stream()
        .map(alias -> new TransformationConfig(originalsWithPrefix("transforms." + alias + ".")))
        .toList();
  }

  /**
   * Returns the schema that {@code JsonConverter} applies to records without an envelope, or "".
   *
   * @param converterProperty {@code key.converter} or {@code value.converter}
   */
  String getSchemaContent(String converterProperty) {
    Map<String, Object> properties = getConverterProperties(converterProperty);
    return "false".equalsIgnoreCase(getText(properties, "schemas.enable", true))
        ? ""
        : getText(properties, "schema.content", "");
  }

  /** Returns whether {@code converterProperty} is the name or an alias of {@code JsonConverter}. */
  boolean hasJsonConverter(String converterProperty) {
    return Set.of("org.apache.kafka.connect.json.JsonConverter", "JsonConverter", "Json")
        .contains(getConverterName(converterProperty));
  }

  /** Returns whether neither {@code converterProperty} nor a transformation parses any JSON. */
  boolean isUnparsed(String converterProperty) {
    return !hasCustomTransformation()
        && Set.of(
                "org.apache.kafka.connect.converters.ByteArrayConverter",
                "ByteArrayConverter",
                "ByteArray",
                "org.apache.kafka.connect.storage.StringConverter",
                "StringConverter",
                "String")
            .contains(getConverterName(converterProperty));
  }

  private String getConverterName(String converterProperty) {
    return getText(selectSource(converterProperty).originals(), converterProperty, "");
  }

  /** Returns the name of the charset in which {@code StringConverter} decodes a record. */
  String getEncoding(String converterProperty) {
    return getText(getConverterProperties(converterProperty), "converter.encoding", "UTF-8");
  }

  private Map<String, Object> getConverterProperties(String converterProperty) {
    return selectSource(converterProperty).originalsWithPrefix(converterProperty + ".");
  }

  /** A connector that names no converter gets the worker's, with the worker's properties. */
  private AbstractConfig selectSource(String converterProperty) {
    return workerConfig == null || originals().get(converterProperty) != null ? this : workerConfig;
  }

  /**
   * Returns for how long after the start of an accepted commit a request can be sent, and still
   * expire before the consumer's membership times out. At most zero if that is unknown or never.
   */
  Duration computeMaxLeaseDuration() {
    if (workerConfig == null) {
      return Duration.ZERO;
    }
    var properties = new HashMap<>(workerConfig.originalsWithPrefix("consumer."));
    properties.putAll(originalsWithPrefix("consumer.override."));
    // Only in the classic protocol does a commit restart the session.
    long sessionMillis =
        "consumer".equalsIgnoreCase(getText(properties, "group.protocol", "classic"))
            ? SESSION_TIMEOUT_MILLIS - HEARTBEAT_INTERVAL_MILLIS
            : Long.parseLong(getText(properties, "session.timeout.ms", SESSION_TIMEOUT_MILLIS));
    long pollIntervalMillis =
        Long.parseLong(getText(properties, "max.poll.interval.ms", MAX_POLL_INTERVAL_MILLIS));
    return Duration.ofMillis(
        Math.min(sessionMillis, pollIntervalMillis) - getInt(OPERATION_TIMEOUT));
  }

  private static String getText(Map<String, Object> properties, String name, Object defaultValue) {
    return Objects.requireNonNullElse(properties.get(name), defaultValue).toString().strip();
  }

  ClientOptions createClientOptions() {
    return ClientOptions.forSeeds(getString(SEEDS))
        .withOperationTimeout(Duration.ofMillis(getInt(OPERATION_TIMEOUT)))
        .withCredential(loadCredential());
  }
}
