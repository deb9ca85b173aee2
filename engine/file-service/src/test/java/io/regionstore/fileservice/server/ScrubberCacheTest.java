package io.regionstore.fileservice.server;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.wire.ReplicaSummary;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Disk.DiskFile;
import io.regionstore.simulation.SimulatedDisk;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class ScrubberCacheTest {
  @Test
  void findsCorruptionThatThePageCacheHides() throws IOException {
    var cluster = new SimulatedFileCluster(1, 3);
    Node node = cluster.nodes.getFirst();
    Client client = cluster.startClient();
    long fileId = cluster.writeStoreFile(client, createContent(1, 1000));
    node.process.kill();
    var pageCache = new SimulatedDisk(cluster.simulation.getRandom());
    pageCache.rollBack(node.disk.takeSnapshot());
    node.corruptPage(fileId, 1);
    String replicaName = node.findReplicaName(fileId).orElseThrow();
    DiskFile cachedFile =
        overrideMethod(
            DiskFile.class,
            pageCache.openFile(replicaName),
            "getUncachedView",
            (_, _, _) -> node.disk.openFile(replicaName));
    Disk cachingDisk =
        overrideMethod(
            Disk.class,
            pageCache,
            "openFile",
            (_, method, arguments) ->
                replicaName.equals(arguments[0])
                    ? cachedFile
                    : method.invoke(pageCache, arguments));

    cluster.await(
        new FileServer(
                cluster
                    .simulation
                    .startProcess(node.name, node.address, node.settings)
                    .getContext(),
                cachingDisk)
            .start());
    cluster.runForSeconds(30);

    assertThat(cluster.listReplicas(client, node))
        .singleElement()
        .matches(ReplicaSummary::getIsDamaged);
  }

  private static <T> T overrideMethod(
      Class<T> type, T delegate, String methodName, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                method.getName().equals(methodName)
                    ? handler.invoke(proxy, method, arguments)
                    : method.invoke(delegate, arguments)));
  }
}
