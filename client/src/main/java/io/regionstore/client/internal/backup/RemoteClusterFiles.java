package io.regionstore.client.internal.backup;

import com.google.protobuf.ByteString;
import io.regionstore.backup.ClusterFiles;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.protocol.AppendRestoreFileRequest;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.BackupTask;
import io.regionstore.protocol.CreateRestoreFileRequest;
import io.regionstore.protocol.CreateRestoreFileResponse;
import io.regionstore.protocol.FileChunks;
import io.regionstore.protocol.ReadSnapshotFileRequest;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads and writes the files of a {@link DirectoryJob} through the region servers. */
final class RemoteClusterFiles implements ClusterFiles {
  /** Above the time for which a region server waits for a file server. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(25);

  /** Applies only while bytes arrive. It lets all chunks in flight pass a link of 20 kB/s. */
  private static final Duration MAX_CALL_EXTENSION = Duration.ofHours(1);

  private final ClientContext context;
  private final BackupChunkSizer chunkSizer;

  /** The region servers in round-robin order, without those that failed since the last refresh. */
  private final List<Address> servers = new ArrayList<>();

  RemoteClusterFiles(ClientContext context, int maxChunkLength) {
    this.context = context;
    chunkSizer = new BackupChunkSizer(context.loop, maxChunkLength);
  }

  @Override
  public int getChunkLength() {
    return chunkSizer.getChunkLength();
  }

  /** Each chunk is retried by itself, on any server. */
  @Override
  public CompletableFuture<ByteString> readChunk(
      BackupTask.Copy task, long offset, int length, int alternativeNumber) {
    ReadSnapshotFileRequest request =
        ReadSnapshotFileRequest.newBuilder()
            .setFile(task.getSource())
            .setOffset(offset)
            .setLength(length)
            .setAlternativeNumber(alternativeNumber)
            .build();
    return runTransfer(
        new TransferRetryBudget(context),
        server ->
            chunkSizer
                .measureTransfer(
                    length, callServer(server, BackupMethods.READ_SNAPSHOT_FILE, request))
                .thenApply(FileChunks::verifyChunk));
  }

  @Override
  public <T> CompletableFuture<T> runUpload(
      Function<ClusterFiles.UploadTarget, CompletableFuture<T>> attempt) {
    var budget = new TransferRetryBudget(context);
    return runTransfer(budget, server -> attempt.apply(createTarget(server, budget)));
  }

  private ClusterFiles.UploadTarget createTarget(Address server, TransferRetryBudget budget) {
    return new ClusterFiles.UploadTarget() {
      @Override
      public CompletableFuture<CreateRestoreFileResponse> createFile(
          CreateRestoreFileRequest request) {
        return callServer(server, BackupMethods.CREATE_RESTORE_FILE, request);
      }

      @Override
      public CompletableFuture<Void> appendChunk(AppendRestoreFileRequest request) {
        int length = request.getChunk().getContent().size();
        return chunkSizer
            .measureTransfer(length, callServer(server, BackupMethods.APPEND_RESTORE_FILE, request))
            .thenRun(() -> budget.recordProgress(request.getOffset() + length));
      }
    };
  }

  private <Q, R> CompletableFuture<R> callServer(
      Address server, RpcMethod<Q, R> method, Q request) {
    return context.transport.call(
        server, method.withMaxExtension(MAX_CALL_EXTENSION), request, CALL_TIMEOUT);
  }

  /**
   * Runs {@code transfer} on the next region server, and repeats it on others within {@code
   * budget}.
   */
  private <T> CompletableFuture<T> runTransfer(
      TransferRetryBudget budget, Function<Address, CompletableFuture<T>> transfer) {
    return Futures.retry(
        context.environment,
        budget::allowsRetry,
        () ->
            chooseServer()
                .thenCompose(
                    server ->
                        transfer
                            .apply(server)
                            .whenComplete(
                                (value, failure) -> {
                                  if (failure != null) {
                                    servers.remove(server);
                                  }
                                })));
  }

  private CompletableFuture<Address> chooseServer() {
    return (servers.isEmpty() ? refreshServers() : Futures.completedVoid())
        .thenApply(
            unused -> {
              if (servers.isEmpty()) {
                throw new StoreException(ErrorCode.UNAVAILABLE, "no region server is live");
              }
              Collections.rotate(servers, 1);
              return servers.get(0);
            });
  }

  CompletableFuture<Void> refreshServers() {
    return context
        .directory
        .fetchClusterInfo()
        .thenAccept(
            info -> {
              List<Address> liveServers =
                  info.getRegionServerAddressesList().stream().map(Address::parse).toList();
              servers.retainAll(liveServers);
              liveServers.stream()
                  .filter(server -> !servers.contains(server))
                  .forEach(servers::add);
            });
  }
}
