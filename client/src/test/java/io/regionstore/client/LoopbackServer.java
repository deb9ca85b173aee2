package io.regionstore.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.LocateResponse;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.TableSchema;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.RpcMethod;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** A server on a real socket that counts written rows and responds to every scan with 12 rows. */
final class LoopbackServer implements AutoCloseable {
  static final int SCAN_ROW_COUNT = 12;

  final Address address = LocalPorts.reserveAddress();
  final AtomicLong writtenRowCount = new AtomicLong();

  private final NettyRuntime runtime = NettyRuntime.create("loopback-server", 1, 1);

  LoopbackServer() {
    var rows = new ByteWriter(0);
    for (int index = 0; index < SCAN_ROW_COUNT; index++) {
      var cells = new ByteWriter(0);
      PackedMutations.writeSetCell(cells, 1, new byte[0], 0, new byte[414]);
      rows.writeField(new byte[] {(byte) index});
      rows.writeField(cells.toByteArray());
    }
    serveConstant(DataMethods.SCAN, ScanResponse.newBuilder().setRows(rows.toByteString()).build());
    serveConstant(DataMethods.GET_CLUSTER_INFO, ClusterInfo.getDefaultInstance());
    serveConstant(
        DataMethods.LOCATE,
        LocateResponse.newBuilder()
            .setSchema(
                TableSchema.newBuilder()
                    .addFamilies(FamilySchema.newBuilder().setFamilyId(1).setName("f")))
            .addLocations(RegionLocation.newBuilder().setAddress(address.toString()))
            .build());
    runtime.getTransport().serve(DataMethods.WRITE, this::countRows);
    runtime.listen(address);
  }

  @Override
  public void close() {
    runtime.close();
  }

  private <Q, R> void serveConstant(RpcMethod<Q, R> method, R response) {
    runtime.getTransport().serve(method, _ -> completedFuture(response));
  }

  private CompletableFuture<WriteResponse> countRows(WriteRequest request) {
    var entry = new RowEntryCursor();
    entry.reset(request.entries(), 0, request.length());
    while (entry.advance()) {
      writtenRowCount.incrementAndGet();
    }
    return completedFuture(WriteResponse.getDefaultInstance());
  }
}
