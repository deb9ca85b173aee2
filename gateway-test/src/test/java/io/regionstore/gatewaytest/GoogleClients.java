package io.regionstore.gatewaytest;

import static java.util.Objects.requireNonNull;

import com.google.api.gax.core.NoCredentialsProvider;
import com.google.cloud.bigtable.admin.v2.BigtableTableAdminClient;
import com.google.cloud.bigtable.admin.v2.BigtableTableAdminSettings;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.BigtableDataSettings;
import com.google.cloud.bigtable.data.v2.stub.metrics.NoopMetricsProvider;
import java.io.IOException;

/** Creates Google's Java clients with the settings that docs/bigtable.md prescribes. */
final class GoogleClients {
  static final String PROJECT = "p";
  static final String INSTANCE = "i";

  private GoogleClients() {}

  @SuppressWarnings("deprecation") // setRefreshingChannel has no replacement.
  static BigtableDataClient createDataClient() throws IOException {
    checkEnvironment();
    BigtableDataSettings.Builder settings =
        BigtableDataSettings.newBuilder()
            .setProjectId(PROJECT)
            .setInstanceId(INSTANCE)
            .setCredentialsProvider(NoCredentialsProvider.create())
            .setMetricsProvider(NoopMetricsProvider.INSTANCE)
            .setRefreshingChannel(false);
    settings.stubSettings().disableInternalMetrics();
    return BigtableDataClient.create(settings.build());
  }

  static BigtableTableAdminClient createAdminClient() throws IOException {
    checkEnvironment();
    return BigtableTableAdminClient.create(
        BigtableTableAdminSettings.newBuilder()
            .setProjectId(PROJECT)
            .setInstanceId(INSTANCE)
            .setCredentialsProvider(NoCredentialsProvider.create())
            .build());
  }

  /** Without the variable, the clients would connect to Google Cloud. */
  private static void checkEnvironment() {
    requireNonNull(System.getenv("BIGTABLE_EMULATOR_HOST"), "BIGTABLE_EMULATOR_HOST is not set");
  }
}
