package io.regionstore.gatewaytest;

import static java.util.Objects.requireNonNull;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.BigtableGrpc.BigtableBlockingStub;
import com.google.common.io.MoreFiles;
import io.grpc.ManagedChannel;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.rpc.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Runs a cluster of one region server and a gateway for the tests of a class. */
final class GatewayExtension implements BeforeAllCallback, AfterAllCallback {
  private final Map<String, String> settings;
  private @Nullable LocalCluster cluster;
  private @Nullable RegionStoreClient client;
  private @Nullable ManagedChannel channel;

  GatewayExtension(Map<String, String> settings) {
    this.settings = settings;
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    ClusterOptions options =
        GatewayClusters.createOptions().setRegionServerCount(1).setFileServerCount(3);
    settings.forEach(options::putSetting);
    cluster = LocalCluster.openOrCreate(Files.createTempDirectory("gateway-test"));
    cluster.start(options);
    client = RegionStoreClient.connect(cluster.formatSeeds());
    channel = GatewayClusters.openChannel(cluster);
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    Optional.ofNullable(channel).ifPresent(ManagedChannel::shutdownNow);
    Optional.ofNullable(client).ifPresent(RegionStoreClient::close);
    if (cluster != null) {
      cluster.stop();
      MoreFiles.deleteRecursively(cluster.getDirectory());
    }
  }

  Address getAddress() {
    return requireNonNull(cluster).findGateway().orElseThrow();
  }

  RegionStoreClient getClient() {
    return requireNonNull(client);
  }

  /** Returns a further connection, whose streams have a window of {@code windowBytes}. */
  ManagedChannel openChannel(int windowBytes) {
    return GatewayClusters.openChannel(requireNonNull(cluster), windowBytes);
  }

  BigtableBlockingStub createStub() {
    return BigtableGrpc.newBlockingStub(requireNonNull(channel))
        .withDeadlineAfter(5, TimeUnit.MINUTES);
  }
}
