package io.regionstore.fileservice.server;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.LocalFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Neither an address nor a name alone identifies a file server. */
class ServerIdentityTest {
  private static final byte[] CONTENT = createContent(1, 1000);

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final Node first = cluster.nodes.getFirst();

  @Test
  void writesNothingToAnotherServerWithSameAddressAndIncarnation() {
    Client client = cluster.startClient();
    client.process().pause();
    first.process.kill();
    Node successor = cluster.createNode("successor");
    successor.address = first.address;
    successor.start();
    cluster.simulation.getNetwork().dropMessages(NetworkRule.matchRequests(FileMethods.PROBE));
    client.process().resume();

    cluster.writeStoreFile(client, CONTENT);

    assertThat(cluster.listReplicas(client, successor)).isEmpty();
  }

  @Test
  void writesNothingToServerOfAnotherClusterWithSameAddressAndName() {
    first.process.kill();
    ProcessContext context =
        cluster.simulation.startProcess(first.name, first.address, first.settings).getContext();
    var foreignContext =
        new ProcessContext(
            first.name,
            first.address,
            first.settings,
            context.environment(),
            context.transport(),
            new LocalFileCluster.MemoryStore());
    first.disk.wipe();
    cluster.await(new FileServer(foreignContext, first.disk).start());
    Client client = cluster.startClient();

    long fileId = cluster.writeStoreFile(client, CONTENT);

    assertThat(first.findReplicaName(fileId)).isEmpty();
    assertThat(client.files().getLiveFileServerCount()).isEqualTo(2);
  }

  @Test
  void rejectsClientOfCatalogThatWasCopiedBeforeRestart() {
    Client client = cluster.startClient();
    long fileId = cluster.writeStoreFile(client, CONTENT);
    var copiedCatalog = new Catalog(new LocalFileCluster.MemoryStore());
    ServerRecord stored =
        cluster.await(client.files().getCatalog().readServer(first.name)).orElseThrow().value();
    cluster.await(copiedCatalog.replaceServer(first.name, Optional.empty(), stored));
    first.restartAfter(() -> {});
    var server =
        new RemoteServer(
            cluster.startClient().process().getContext(), copiedCatalog, first.name, List::of);

    cluster.await(server.probeStatus());
    FileRequest request = FileRequest.newBuilder().setFileId(fileId).build();
    cluster.awaitFailure(server.call(FileMethods.DELETE, request, Duration.ofSeconds(5)));

    assertThat(server.isResponsive()).isFalse();
    cluster.assertReplica(cluster.startClient(), first, fileId, CONTENT);
  }

  @Test
  void rejectsNameWithSlash() {
    assertThat(cluster.awaitFailure(cluster.createNode("host/disk").beginStart()))
        .hasMessageContaining("must not contain '/'");
  }

  @Test
  void repairsFilesAfterEarlierReleaseHasRegisteredNameWithSlash() {
    Client client = cluster.startClient();
    long fileId = cluster.writeStoreFile(client, CONTENT);
    Catalog catalog = client.files().getCatalog();
    ServerRecord server = cluster.await(catalog.readServer(first.name)).orElseThrow().value();
    cluster.await(catalog.replaceServer("host/disk", Optional.empty(), server));
    first.restartAfter(first.disk::wipe);

    cluster.waitUntilHealthy(cluster.startRepairer());

    cluster.assertReplica(client, first, fileId, CONTENT);
    cluster.createNode("host").start();
    assertThat(cluster.startClient().files().getLiveFileServerCount()).isEqualTo(4);
  }
}
