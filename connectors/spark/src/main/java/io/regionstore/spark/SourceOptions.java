package io.regionstore.spark;

import io.regionstore.client.ClientOptions;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.rpc.Credential;
import java.io.Serializable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/** The options of one read or write. */
record SourceOptions(
    String seeds,
    String tableName,
    @Nullable String credentialDirectory,
    @Nullable String family,
    boolean hasCellLayout,
    boolean allowsAnyTimestamp)
    implements Serializable {
  /** The client's maximum, because a failed task repeats its whole partition. */
  private static final Duration OPERATION_TIMEOUT = Duration.ofMinutes(2);

  /** Every task connects, also while its executor is overloaded or collecting garbage. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(200);

  static SourceOptions parseOptions(CaseInsensitiveStringMap properties) {
    String layout = properties.getOrDefault("layout", "columns");
    if (!layout.equals("columns") && !layout.equals("cells")) {
      throw new IllegalArgumentException(
          "the option layout is '%s', expected columns or cells".formatted(layout));
    }
    return new SourceOptions(
        getRequiredOption(properties, "seeds"),
        getRequiredOption(properties, "table"),
        properties.get("credential"),
        properties.get("family"),
        layout.equals("cells"),
        properties.getBoolean("allowAnyTimestamp", false));
  }

  /** Throws if a statement's {@code properties} change an option, which would have no effect. */
  void checkUnchanged(CaseInsensitiveStringMap properties) {
    var merged = new HashMap<String, String>();
    merged.put("seeds", seeds);
    merged.put("table", tableName);
    merged.put("credential", credentialDirectory);
    merged.put("family", family);
    merged.put("layout", hasCellLayout ? "cells" : "columns");
    merged.put("allowanytimestamp", Boolean.toString(allowsAnyTimestamp));
    merged.putAll(properties);
    if (!parseOptions(new CaseInsensitiveStringMap(merged)).equals(this)) {
      throw new IllegalArgumentException(
          "a statement cannot change the options of the table '%s'. Define another table with them"
              .formatted(tableName));
    }
  }

  RegionStoreClient createClient() {
    return RegionStoreClient.connect(
        ClientOptions.forSeeds(seeds)
            .withOperationTimeout(OPERATION_TIMEOUT)
            .withConnectTimeout(CONNECT_TIMEOUT)
            .withCredential(
                credentialDirectory == null
                    ? null
                    : Credential.load(Path.of(credentialDirectory))));
  }

  /**
   * Returns a client that has reached the cluster. A new client fails at once while its seeds
   * restart, and Spark repeats a failed task without a delay. The creation of the table has
   * validated the seeds.
   */
  RegionStoreClient connectTaskClient() {
    RegionStoreClient client = createClient();
    long deadlineNanos = System.nanoTime() + OPERATION_TIMEOUT.toNanos();
    try {
      while (true) {
        try {
          client.getAdmin().lookUpTable(tableName);
          return client;
        } catch (RequestRefusedException unavailable) {
          if (System.nanoTime() - deadlineNanos >= 0 || Thread.currentThread().isInterrupted()) {
            throw unavailable;
          }
          LockSupport.parkNanos(RECONNECT_INTERVAL.toNanos());
        }
      }
    } catch (RuntimeException failure) {
      client.close();
      throw failure;
    }
  }

  private static String getRequiredOption(CaseInsensitiveStringMap properties, String name) {
    String value = properties.get(name);
    if (value == null) {
      throw new IllegalArgumentException(
          "the option %s is missing. Pass it, or set spark.datasource.regionstore.%s"
              .formatted(name, name));
    }
    return value;
  }
}
