package io.regionstore.gatewaytest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.TableDefinition;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.launcher.Signal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of two regions stays unavailable, since its server and all masters are dead. */
class UnavailableRegionTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int CALLS_PER_CONNECTION = 1_000;
  private static final String UNAVAILABLE_KEY = "a";
  private static final String AVAILABLE_KEY = "z";

  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = LocalCluster.openOrCreate(directory);
    cluster.start(GatewayClusters.createOptions().setRegionServerCount(2).setFileServerCount(3));
    List<RegionInfo> regions;
    try (var client = RegionStoreClient.connect(cluster.formatSeeds())) {
      client
          .getAdmin()
          .createTable(TableDefinition.create("t").withFamily("f"), List.of(new byte[] {'m'}));
      // The initial placement can use one server, and a move fails until its target has registered.
      await()
          .ignoreExceptionsInstanceOf(RegionStoreException.class)
          .untilAsserted(() -> distributeRegions(client));
      regions = client.getAdmin().listRegions("t");
    }
    assertThat(regions).map(RegionInfo::serverName).doesNotHaveDuplicates();
    for (ProcessStatus process : cluster.listProcesses()) {
      if (process.role() == Role.MASTER) {
        cluster.signalProcess(process.name(), Signal.KILL);
      }
    }
    for (ProcessStatus process : cluster.listProcesses()) {
      if (process.name().equals(regions.getFirst().serverName())) {
        cluster.signalProcess(process.name(), Signal.KILL);
      }
    }
  }

  private static void distributeRegions(RegionStoreClient client) {
    List<RegionInfo> regions = client.getAdmin().listRegions("t");
    for (int index = 0; index < regions.size(); index++) {
      client.getAdmin().moveRegion(regions.get(index).id(), "region-server-" + (index + 1));
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.destroy();
  }

  /** The first backlog exceeds the memory for calls, and the second that for parsed writes. */
  @ParameterizedTest
  @CsvSource({"8000, 1", "5, 12000000"})
  void writesToOtherRegionBesideBacklog(int callCount, int valueBytes) {
    List<ManagedChannel> channels =
        Stream.generate(() -> GatewayClusters.openChannel(cluster))
            .limit(Math.ceilDiv(callCount, CALLS_PER_CONNECTION) + 1L)
            .toList();
    try {
      MutateRowRequest request = createRequest(UNAVAILABLE_KEY, valueBytes);
      var backlog = new ArrayList<Future<?>>();
      for (int index = 0; index < callCount; index++) {
        backlog.add(
            BigtableGrpc.newFutureStub(channels.get(index / CALLS_PER_CONNECTION))
                .mutateRow(request));
      }
      await().atMost(TIMEOUT).until(() -> backlog.stream().anyMatch(UnavailableRegionTest::isShed));

      await()
          .atMost(TIMEOUT)
          .ignoreException(StatusRuntimeException.class)
          .untilAsserted(
              () ->
                  BigtableGrpc.newBlockingStub(channels.getLast())
                      .mutateRow(createRequest(AVAILABLE_KEY, 1)));
    } finally {
      channels.forEach(ManagedChannel::shutdownNow);
    }
  }

  private static boolean isShed(Future<?> write) {
    return write.state() == Future.State.FAILED
        && String.valueOf(write.exceptionNow().getMessage())
            .startsWith("UNAVAILABLE: the row's region is unavailable");
  }

  private static MutateRowRequest createRequest(String key, int valueBytes) {
    MutateRowRequest.Builder request =
        MutateRowRequest.newBuilder()
            .setTableName("projects/p/instances/i/tables/t")
            .setRowKey(ByteString.copyFromUtf8(key));
    request
        .addMutationsBuilder()
        .getSetCellBuilder()
        .setFamilyName("f")
        .setValue(ByteString.copyFrom(new byte[valueBytes]));
    return request.build();
  }
}
