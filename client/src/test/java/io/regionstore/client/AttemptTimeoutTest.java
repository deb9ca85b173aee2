package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.TableList;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.CallOptions;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The time that the client lets the transport spend on the transfers of an attempt. */
class AttemptTimeoutTest extends SimulatedClientTest {
  private static final String LARGE_VALUE = "v".repeat(1 << 20);

  private record Attempt(long startNanos, Duration timeout, CallOptions options) {
    Duration getTimeToExpiry() {
      return timeout.plus(options.transitAllowance());
    }
  }

  private final Map<Integer, Attempt> lastAttemptsByMethodId = new HashMap<>();

  private final class RecordingTransport implements Transport {
    private final Transport delegate = clientProcess.getContext().transport();

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
      lastAttemptsByMethodId.put(
          method.id(), new Attempt(simulation.getNowNanos(), timeout, method.options()));
      return delegate.call(address, method, request, timeout);
    }

    @Override
    public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      delegate.serve(method, handler);
    }
  }

  @BeforeEach
  void startRecordingClient() {
    client =
        RegionStoreClient.create(
            clientProcess.getContext().environment(), new RecordingTransport(), OPTIONS);
    table = client.getAsyncTable(FakeCluster.TABLE_NAME);
  }

  @Test
  void letsProgressExtendAttemptsToOperationTimeout() {
    cluster.masterAddress = "server0:1";
    firstServer.serve(AdminMethods.LIST_TABLES, _ -> TableList.getDefaultInstance());
    await(putValue("row", "value"));
    await(table.get("row"));
    await(client.getAsyncAdmin().listTables());

    assertThat(new RpcMethod<?, ?>[] {DataMethods.WRITE, DataMethods.GET, AdminMethods.LIST_TABLES})
        .extracting(this::getLastAttempt)
        .allSatisfy(
            attempt -> {
              assertThat(attempt.timeout()).hasSeconds(5);
              assertThat(attempt.options().maxExtension())
                  .isBetween(Duration.ofSeconds(24), Duration.ofSeconds(25));
            });
  }

  @Test
  void allowsTransitTimeOnlyToLargeWritesAndWithinTheirDeadline() {
    await(putValue("row", "value"));
    assertThat(getLastAttempt(DataMethods.WRITE).getTimeToExpiry()).hasSeconds(5);
    await(putValue("row", LARGE_VALUE));
    assertThat(getLastAttempt(DataMethods.WRITE).getTimeToExpiry())
        .isBetween(Duration.ofSeconds(29), Duration.ofSeconds(30));
    await(table.withDeadlineAfter(Duration.ofSeconds(10)).put("row", "f", "q", LARGE_VALUE));
    assertThat(getLastAttempt(DataMethods.WRITE).getTimeToExpiry())
        .isBetween(Duration.ofSeconds(9), Duration.ofSeconds(10));
  }

  @Test
  void bulkWriterAwaitsTransitAllowanceAfterUnknownOutcome() {
    firstServer.serve(
        DataMethods.WRITE,
        _ -> {
          throw new StoreException(ErrorCode.INTERNAL, "injected");
        });
    BulkWriter writer = table.newBulkWriter();
    writer.tryAdd(createMutation("row", LARGE_VALUE));
    assertThatThrownBy(() -> await(writer.flushAsync()))
        .isInstanceOf(OutcomeUnknownException.class);
    Attempt firstAttempt = getLastAttempt(DataMethods.WRITE);
    firstServer.serve(DataMethods.WRITE, _ -> WriteResponse.getDefaultInstance());
    runForMillis(10_000);

    writer.tryAdd(createMutation("row", "second"));
    await(writer.flushAsync());

    assertThat(getLastAttempt(DataMethods.WRITE).startNanos() - firstAttempt.startNanos())
        .isGreaterThan(firstAttempt.getTimeToExpiry().toNanos());
  }

  private Attempt getLastAttempt(RpcMethod<?, ?> method) {
    return lastAttemptsByMethodId.get(method.id());
  }
}
