package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The limit of 128 MiB on the write requests that a region server has in progress. */
class WriteOverloadTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final WriteRequest MALFORMED_REQUEST = new WriteRequest(1, 1, new byte[] {9}, 1);

  private final ScriptedCluster script = new ScriptedCluster(1, defineTable(), Map.of());
  private final long tableId = script.getTableId();
  private final Node owner = script.findOwner("a");
  private final Transport transport = script.cluster.createClientTransport("caller");

  @Test
  void rejectsRequestWithoutParsingItOnlyWhileOverloaded() {
    script.put("a", "value");
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    fileServers.forEach(server -> server.getProcess().pause());
    WriteRequest largeRequest = createPaddedRequest(43 << 20);
    List<CompletableFuture<WriteResponse>> pendingWrites =
        Stream.generate(() -> sendWrite(largeRequest)).limit(3).toList();
    script.simulation.runFor(Duration.ofMillis(500));
    assertThat(pendingWrites).noneMatch(CompletableFuture::isDone);

    assertThat(script.await(sendWrite(MALFORMED_REQUEST)).getRejectionsList())
        .extracting(Rejection::getReason, Rejection::getMessage)
        .containsExactly(
            tuple(
                Rejection.Reason.OVERLOADED,
                "too many writes are waiting for blocks or for the log"));

    fileServers.forEach(server -> server.getProcess().resume());
    script.await(Futures.awaitAll(pendingWrites));
    assertThatThrownBy(() -> script.await(sendWrite(MALFORMED_REQUEST)))
        .extracting(failure -> StoreException.getCode(failure))
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  private CompletableFuture<WriteResponse> sendWrite(WriteRequest request) {
    return transport.call(owner.getAddress(), DataMethods.WRITE, request, TIMEOUT);
  }

  /**
   * The first row waits for the log. The second has an invalid key of {@code paddingBytes}, so it
   * does not count toward the log's own limit.
   */
  private WriteRequest createPaddedRequest(int paddingBytes) {
    var mutations = new ByteWriter(0);
    PackedMutations.writeDeleteRow(mutations);
    var entries = new ByteWriter(paddingBytes + 100);
    for (byte[] key : List.of(new byte[] {'a'}, new byte[paddingBytes])) {
      RowEntryCursor.writeEntry(
          entries, key, RowEntryCursor.NO_CLIENT_ID, 0, new byte[0], mutations);
    }
    return new WriteRequest(tableId, 1, entries.getArray(), entries.getLength());
  }
}
