package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.client.internal.core.Arguments;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.GetResponse;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ReadCoalescingTest extends SimulatedClientTest {
  private final List<List<String>> requestKeys = new ArrayList<>();

  @Property(tries = 20, seed = "1")
  void returnsItsOwnRowToEachGetDuringFaults(@ForAll long seed) {
    startCluster(seed);
    List<String> keys = writeRows(200);
    injectRandomFaults(200);

    List<CompletableFuture<Optional<Row>>> gets = keys.stream().map(table::get).toList();

    assertThat(await(Futures.collectAll(gets)))
        .map(row -> row.orElseThrow().getCells().get(0).getValueAsString())
        .isEqualTo(keys);
  }

  @Test
  void sharesARequestOnlyAmongGetsWithTheSameSelectionAndNoDeadline() {
    recordGetRequests();

    await(
        Futures.collectAll(
            List.of(
                table.get("a"),
                table.get("b"),
                table.withDeadlineAfter(Duration.ofSeconds(1)).get("c"),
                table.get(Arguments.encodeUtf8("d"), Selection.NEWEST.withKeysOnly()))));

    assertThat(requestKeys)
        .containsExactlyInAnyOrder(List.of("a", "b"), List.of("c"), List.of("d"));
  }

  @Test
  void failsOnlyTheGetOfACorruptedRow() {
    recordGetRequests();

    CompletableFuture<Optional<Row>> intactGet = table.get("a");
    CompletableFuture<Optional<Row>> corruptedGet = table.get("corrupted");

    assertThat(await(intactGet)).isEmpty();
    assertThatThrownBy(() -> await(corruptedGet)).hasMessageContaining("wrong checksum");
    assertThat(requestKeys)
        .containsExactly(List.of("a", "corrupted"), List.of("a"), List.of("corrupted"));
  }

  /** Every row is absent, and a request with the key "corrupted" fails. */
  private void recordGetRequests() {
    firstServer.serve(
        DataMethods.GET,
        request -> {
          List<String> keys = request.getKeysList().stream().map(ByteString::toStringUtf8).toList();
          requestKeys.add(keys);
          if (keys.contains("corrupted")) {
            throw new StoreException(ErrorCode.CORRUPTED, "wrong checksum");
          }
          GetResponse.Builder response = GetResponse.newBuilder();
          keys.forEach(_ -> response.addRows(ByteString.EMPTY));
          return response.build();
        });
  }
}
