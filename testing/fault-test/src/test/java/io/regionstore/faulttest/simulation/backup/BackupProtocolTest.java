package io.regionstore.faulttest.simulation.backup;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.client.SnapshotInfo;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.protocol.AddRestoreRegionsRequest;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.BeginRestoreRequest;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.FileChunk;
import io.regionstore.protocol.ReadSnapshotFileRequest;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SnapshotFileHandle;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.protocol.SnapshotPage;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The servers reject requests that the client library would never send. */
class BackupProtocolTest extends BackupFixture {
  private final Transport transport = script.cluster.createClientTransport("caller");

  @Test
  void readsOnlyWithinStoreFilesOfNamedTable() {
    SnapshotInfo snapshot = script.await(script.admin.createSnapshot(TABLE, "snapshot"));
    var request = ReadSnapshotFileRequest.newBuilder().setLength(1);
    request
        .getFileBuilder()
        .setRegionIndex(1)
        .getSnapshotBuilder()
        .setSnapshotId(snapshot.id())
        .setTableName(TABLE);
    long sizeBytes = readPage(snapshot).getRegions(1).getFiles(0).getFileSizeBytes();
    assertThat(script.await(readChunk(request.setOffset(sizeBytes - 1))).getContent().size())
        .isEqualTo(1);

    for (long offset : List.of(-1L, sizeBytes, Long.MAX_VALUE)) {
      assertFailure(
          readChunk(request.setOffset(offset)), ErrorCode.INVALID_ARGUMENT, "outside a store file");
    }
    request.setOffset(0).getFileBuilder().setFileIndex(1);
    assertFailure(readChunk(request), ErrorCode.INVALID_ARGUMENT, "no file at");
    request.getFileBuilder().setFileIndex(0).getSnapshotBuilder().setTableName("other");
    assertFailure(readChunk(request), ErrorCode.NOT_FOUND, "has no snapshot");
  }

  @Test
  void restoreRejectsFilesOfAnotherTable() {
    SnapshotPage page = readPage(script.await(script.admin.createSnapshot(TABLE, "snapshot")));

    assertFailure(
        addRegions(beginRestore(), 0, page.getRegionsList()),
        ErrorCode.INVALID_ARGUMENT,
        "was not created by this restore");
  }

  @Test
  void restoreMustCoverKeySpaceBeforeItIsCloned() {
    SnapshotHandle snapshot = beginRestore();
    script.await(addRegions(snapshot, 0, createRegions("", "m")));
    String snapshotName = script.await(script.admin.listSnapshots()).getFirst().name();

    script.assertRejected(script.admin.cloneSnapshot(snapshotName, RESTORED), "unfinished restore");
    assertFailure(
        addRegions(snapshot, 1, createRegions("n", "")),
        ErrorCode.INVALID_ARGUMENT,
        "a gap or an overlap");
    script.await(addRegions(snapshot, 1, createRegions("m", "")));
    assertFailure(
        addRegions(snapshot, 2, createRegions("", "")),
        ErrorCode.INVALID_ARGUMENT,
        "does not continue");
  }

  @Test
  void deposedMasterGivesNoFinalAnswerOnSnapshotOfSuccessor() {
    Node deposed = script.cluster.getActiveMaster();
    List<Node> peers = script.cluster.getNodes().stream().filter(node -> node != deposed).toList();
    script.simulation.getCoordination().partition(deposed.getAddress());
    script.partitionNode(deposed, peers);
    SnapshotInfo created = script.await(script.admin.createSnapshot(TABLE, "snapshot"));
    SnapshotHandle snapshot =
        SnapshotHandle.newBuilder().setSnapshotId(created.id()).setTableName(TABLE).build();

    List<CompletableFuture<?>> calls =
        List.of(
            callServer(
                deposed,
                ClusterMethods.GET_SNAPSHOT_FILE,
                SnapshotFileHandle.newBuilder().setSnapshot(snapshot).build()),
            callServer(deposed, ClusterMethods.GET_FILE_CREATOR, snapshot),
            callServer(
                deposed,
                BackupMethods.ADD_RESTORE_REGIONS,
                AddRestoreRegionsRequest.newBuilder()
                    .setSnapshot(snapshot)
                    .addAllRegions(createRegions("", ""))
                    .build()));

    assertThat(calls)
        .map(call -> script.simulation.awaitFailure(call, Duration.ofMinutes(2)))
        .allMatch(Futures::isTransient);
  }

  private SnapshotPage readPage(SnapshotInfo snapshot) {
    return script.await(script.admin.readSnapshotPage(snapshot, 0));
  }

  private CompletableFuture<FileChunk> readChunk(ReadSnapshotFileRequest.Builder request) {
    return callServer(script.findOwner("a"), BackupMethods.READ_SNAPSHOT_FILE, request.build());
  }

  private SnapshotHandle beginRestore() {
    var request = BeginRestoreRequest.newBuilder().setRequestId(1);
    request.getSchemaBuilder().setName(RESTORED);
    return script.await(
        callServer(script.cluster.getActiveMaster(), BackupMethods.BEGIN_RESTORE, request.build()));
  }

  private CompletableFuture<Empty> addRegions(
      SnapshotHandle snapshot, int startIndex, List<RegionRecord> regions) {
    return callServer(
        script.cluster.getActiveMaster(),
        BackupMethods.ADD_RESTORE_REGIONS,
        AddRestoreRegionsRequest.newBuilder()
            .setSnapshot(snapshot)
            .setStartIndex(startIndex)
            .addAllRegions(regions)
            .build());
  }

  private <Q, R> CompletableFuture<R> callServer(Node server, RpcMethod<Q, R> method, Q request) {
    return transport.call(server.getAddress(), method, request, Duration.ofMinutes(1));
  }

  private static List<RegionRecord> createRegions(String startKey, String endKey) {
    return List.of(
        RegionRecord.newBuilder()
            .setStartKey(ByteString.copyFromUtf8(startKey))
            .setEndKey(ByteString.copyFromUtf8(endKey))
            .build());
  }
}
