package io.regionstore.bench;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ExecuteQueryRequest;
import com.google.bigtable.v2.PrepareQueryRequest;
import com.google.bigtable.v2.ProtoRows;
import com.google.bigtable.v2.Type;
import com.google.bigtable.v2.Value;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.regionstore.rpc.Address;
import io.regionstore.workload.Row;
import io.regionstore.workload.TelemetryRows;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs dashboard queries as SQL, on one plaintext gRPC connection to a gateway. */
final class GatewayQueries implements AutoCloseable {
  private static final String INSTANCE_NAME = "projects/bench/instances/bench";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Type BYTES_TYPE =
      Type.newBuilder().setBytesType(Type.Bytes.getDefaultInstance()).build();

  private final ManagedChannel channel;

  GatewayQueries(Address gateway) {
    channel =
        NettyChannelBuilder.forAddress(new InetSocketAddress(gateway.host(), gateway.port()))
            .usePlaintext()
            .build();
  }

  /** Prepares a query for the latest row of each vehicle. Its column has an empty qualifier. */
  ByteString prepareLatestRows(String tableName, String family) {
    String query =
        ("SELECT _key, `%s`[''] FROM `%s` WHERE _key < @end_key QUALIFY ROW_NUMBER()"
                + " OVER (PARTITION BY SUBSTR(_key, 1, %d) ORDER BY _key DESC) <= 1")
            .formatted(family, tableName, TelemetryRows.PREFIX_LENGTH);
    return createStub()
        .prepareQuery(
            PrepareQueryRequest.newBuilder()
                .setInstanceName(INSTANCE_NAME)
                .setQuery(query)
                .putParamTypes("end_key", BYTES_TYPE)
                .build())
        .getPreparedQuery();
  }

  /** Executes a result of {@link #prepareLatestRows} for the keys below {@code endKey}. */
  List<Row> readLatestRows(ByteString preparedQuery, byte[] endKey) {
    var request =
        ExecuteQueryRequest.newBuilder()
            .setInstanceName(INSTANCE_NAME)
            .setPreparedQuery(preparedQuery)
            .putParams(
                "end_key",
                Value.newBuilder()
                    .setType(BYTES_TYPE)
                    .setBytesValue(ByteString.copyFrom(endKey))
                    .build());
    var rows = new ArrayList<Row>();
    createStub()
        .executeQuery(request.build())
        .forEachRemaining(
            response -> addRows(response.getResults().getProtoRowsBatch().getBatchData(), rows));
    return rows;
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }

  /** The gateway sends each batch in one response. */
  private static void addRows(ByteString batch, List<Row> rows) {
    try {
      List<Value> values = ProtoRows.parseFrom(batch).getValuesList();
      for (int index = 0; index < values.size(); index += 2) {
        rows.add(
            new Row(
                values.get(index).getBytesValue().toByteArray(),
                List.of(values.get(index + 1).getBytesValue().toByteArray())));
      }
    } catch (InvalidProtocolBufferException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  private BigtableGrpc.BigtableBlockingStub createStub() {
    return BigtableGrpc.newBlockingStub(channel).withDeadlineAfter(TIMEOUT);
  }
}
