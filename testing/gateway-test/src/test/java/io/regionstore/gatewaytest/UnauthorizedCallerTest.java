package io.regionstore.gatewaytest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowResponse;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.TableDefinition;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import io.regionstore.security.Policies;
import io.regionstore.security.PolicyChange;
import io.regionstore.security.PolicyClient;
import io.regionstore.security.Right;
import io.regionstore.security.SecurityDirectory;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client with a valid certificate, but without any right, calls a gateway. */
class UnauthorizedCallerTest {
  private static final int CONNECTION_COUNT = 8;
  private static final int CALLS_PER_CONNECTION = 1_000;

  private final List<ManagedChannel> channels = new ArrayList<>();

  @Test
  void deniesCallsBeforeTheirRequestsArriveUntilRightIsGranted(@TempDir Path directory)
      throws Exception {
    LocalCluster cluster = LocalCluster.openOrCreate(directory);
    try {
      cluster.start(
          GatewayClusters.createOptions()
              .setRegionServerCount(1)
              .setFileServerCount(3)
              .enableTls());
      try (var client = RegionStoreClient.connect(cluster.createClientOptions())) {
        client.getAdmin().createTable(TableDefinition.create("t").withFamily("f"));
      }
      Path adminCredential = cluster.findAdminCredential().orElseThrow();
      Path credential =
          new SecurityDirectory(directory.resolve("security"))
              .issueClient("unauthorized", Duration.ofDays(1));

      // Together, these calls exceed the gateway's memory for writes.
      var statusCodes = new ArrayList<CompletableFuture<Status.Code>>();
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        ManagedChannel channel = openChannel(cluster, credential);
        for (int callIndex = 0; callIndex < CALLS_PER_CONNECTION; callIndex++) {
          statusCodes.add(startWriteWithoutRequest(channel));
        }
      }

      assertThat(statusCodes.stream().map(CompletableFuture::join).distinct())
          .containsExactly(Status.Code.PERMISSION_DENIED);
      writeRow(openChannel(cluster, adminCredential));
      assertThatThrownBy(() -> writeRow(channels.getFirst()))
          .hasMessageContaining("client 'unauthorized' has no rights");
      try (var policy = new PolicyClient(cluster.getSeeds(), Credential.load(adminCredential))) {
        policy.changePolicy(
            PolicyChange.newBuilder()
                .addAdditions(Policies.createGrant("unauthorized", "t", Right.WRITE))
                .build());
      }
      writeRow(channels.getFirst());
    } finally {
      channels.forEach(ManagedChannel::shutdownNow);
      cluster.stop();
    }
  }

  private ManagedChannel openChannel(LocalCluster cluster, Path credential) throws IOException {
    Address gateway = cluster.findGateway().orElseThrow();
    File identity = credential.resolve(Credential.IDENTITY_FILE_NAME).toFile();
    channels.add(
        NettyChannelBuilder.forAddress(
                gateway.host(),
                gateway.port(),
                TlsChannelCredentials.newBuilder()
                    .trustManager(credential.resolve(Credential.SERVER_CA_FILE_NAME).toFile())
                    .keyManager(identity, identity)
                    .build())
            .proxyDetector(_ -> null)
            .build());
    return channels.getLast();
  }

  /** gRPC flushes the headers of a call at once only if its method streams requests. */
  private static CompletableFuture<Status.Code> startWriteWithoutRequest(ManagedChannel channel) {
    var statusCode = new CompletableFuture<Status.Code>();
    channel
        .newCall(
            BigtableGrpc.getMutateRowMethod().toBuilder()
                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                .build(),
            CallOptions.DEFAULT.withDeadlineAfter(2, TimeUnit.MINUTES))
        .start(
            new ClientCall.Listener<MutateRowResponse>() {
              @Override
              public void onClose(Status status, Metadata trailers) {
                statusCode.complete(status.getCode());
              }
            },
            new Metadata());
    return statusCode;
  }

  private static void writeRow(ManagedChannel channel) {
    MutateRowRequest.Builder request =
        MutateRowRequest.newBuilder()
            .setTableName("projects/p/instances/i/tables/t")
            .setRowKey(ByteString.copyFromUtf8("row"));
    request.addMutationsBuilder().getDeleteFromRowBuilder();
    var _ =
        BigtableGrpc.newBlockingStub(channel)
            .withDeadlineAfter(2, TimeUnit.MINUTES)
            .mutateRow(request.build());
  }
}
