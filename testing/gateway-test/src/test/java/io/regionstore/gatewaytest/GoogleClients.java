package io.regionstore.gatewaytest;

import static java.util.Objects.requireNonNull;

import com.google.api.gax.core.NoCredentialsProvider;
import com.google.api.gax.grpc.GrpcTransportChannel;
import com.google.api.gax.rpc.FixedTransportChannelProvider;
import com.google.api.gax.rpc.TransportChannelProvider;
import com.google.cloud.bigtable.admin.v2.BigtableTableAdminClient;
import com.google.cloud.bigtable.admin.v2.BigtableTableAdminSettings;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.BigtableDataSettings;
import com.google.cloud.bigtable.data.v2.stub.metrics.NoopMetricsProvider;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import java.io.File;
import java.io.IOException;
import java.util.Optional;

/** Creates Google's Java clients with the settings that docs/guides/bigtable.md prescribes. */
final class GoogleClients {
  static final String PROJECT = "p";
  static final String INSTANCE = "i";

  /** Names the directory of a client's credential, if the gateway requires TLS. */
  static final String CREDENTIAL_VARIABLE = "REGIONSTORE_CREDENTIAL";

  private static final String GATEWAY_VARIABLE = "BIGTABLE_EMULATOR_HOST";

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
    createTlsTransport().ifPresent(settings.stubSettings()::setTransportChannelProvider);
    return BigtableDataClient.create(settings.build());
  }

  static BigtableTableAdminClient createAdminClient() throws IOException {
    checkEnvironment();
    BigtableTableAdminSettings.Builder settings =
        BigtableTableAdminSettings.newBuilder()
            .setProjectId(PROJECT)
            .setInstanceId(INSTANCE)
            .setCredentialsProvider(NoCredentialsProvider.create());
    createTlsTransport().ifPresent(settings.stubSettings()::setTransportChannelProvider);
    return BigtableTableAdminClient.create(settings.build());
  }

  private static Optional<TransportChannelProvider> createTlsTransport() throws IOException {
    String directory = System.getenv(CREDENTIAL_VARIABLE);
    if (directory == null) {
      return Optional.empty();
    }
    var identity = new File(directory, "identity.pem");
    ChannelCredentials tls =
        TlsChannelCredentials.newBuilder()
            .trustManager(new File(directory, "server-ca.pem"))
            .keyManager(identity, identity)
            .build();
    ManagedChannel channel =
        Grpc.newChannelBuilder(System.getenv(GATEWAY_VARIABLE), tls)
            .maxInboundMessageSize(256 << 20)
            .build();
    return Optional.of(FixedTransportChannelProvider.create(GrpcTransportChannel.create(channel)));
  }

  /** Without the variable, the clients would connect to Google Cloud. */
  private static void checkEnvironment() {
    requireNonNull(System.getenv(GATEWAY_VARIABLE), GATEWAY_VARIABLE + " is not set");
  }
}
