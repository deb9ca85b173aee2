package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.DeleteRangeResponse;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A gateway's calls carry their caller. A denial ends the retries, and reports no effect only if
 * every attempt was rejected.
 */
class DelegatedCallTest extends SimulatedClientTest {
  private static final Rejection OFFLINE =
      Rejection.newBuilder().setReason(Rejection.Reason.OFFLINE).build();

  private static final CallerIdentity CALLER = new CallerIdentity("app", 1);
  private static final CallerIdentity OTHER_CALLER = new CallerIdentity("other", 1);

  private int attemptCount;

  @Test
  void writesOfTwoCallersShareNoRequest() {
    var callers = new ArrayList<CallerIdentity>();
    List<AsyncTable> tables = List.of(getTable(CALLER), getTable(OTHER_CALLER), getTable(CALLER));
    tables.forEach(each -> await(each.put("key", "f", "q", "value")));
    firstServer.serve(
        DataMethods.WRITE,
        _ -> {
          callers.add(CurrentCaller.getCaller().identity());
          return WriteResponse.getDefaultInstance();
        });

    tables.stream().map(each -> each.put("key", "f", "q", "value")).toList().forEach(this::await);

    assertThat(callers).containsExactly(CALLER, OTHER_CALLER);
  }

  @Test
  void callerLearnsNothingFromLookupOfAnother() {
    await(getTable(OTHER_CALLER).put("key", "f", "q", "value"));
    for (FakeServer server : cluster.servers) {
      server.serve(
          DataMethods.LOCATE,
          _ -> {
            throw new StoreException(
                ErrorCode.PERMISSION_DENIED,
                "denied to " + CurrentCaller.getCaller().identity().clientName());
          });
    }

    assertThatThrownBy(() -> await(getTable(CALLER).put("key", "absent", "q", "value")))
        .hasMessageContaining("denied to app");
    await(getTable(OTHER_CALLER).put("key", "f", "q", "value"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsWrite(boolean isAmbiguous) {
    failAttempts(
        DataMethods.WRITE,
        isAmbiguous,
        () -> WriteResponse.newBuilder().addRejections(OFFLINE).build());

    assertDenied(getTable(CALLER).put("key", "f", "q", "value"), isAmbiguous);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsRangeDelete(boolean isAmbiguous) {
    failAttempts(
        DataMethods.DELETE_RANGE,
        isAmbiguous,
        () -> DeleteRangeResponse.newBuilder().setRejection(OFFLINE).build());

    assertDenied(getTable(CALLER).deleteRange(encodeUtf8("a"), encodeUtf8("b")), isAmbiguous);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsAdministrativeCall(boolean isAmbiguous) {
    cluster.masterAddress = "server0:1";
    failAttempts(
        AdminMethods.DROP_TABLE,
        isAmbiguous,
        () -> {
          throw new StoreException(ErrorCode.UNAVAILABLE, "injected");
        });

    assertDenied(
        ((GatewayClient) client).getDelegatedAdmin(CALLER).dropTable(FakeCluster.TABLE_NAME),
        isAmbiguous);
  }

  private AsyncTable getTable(CallerIdentity caller) {
    return ((GatewayClient) client)
        .getDelegatedTable(FakeCluster.TABLE_NAME, caller, WriteSheddingPolicy.NEVER);
  }

  private <Q, R> void failAttempts(
      RpcMethod<Q, R> method, boolean isAmbiguous, Supplier<R> rejection) {
    firstServer.serve(
        method,
        _ -> {
          if (++attemptCount > 1 && CurrentCaller.getCaller().identity().equals(CALLER)) {
            throw new StoreException(ErrorCode.PERMISSION_DENIED, "revoked");
          }
          if (isAmbiguous) {
            throw new StoreException(ErrorCode.OUTCOME_UNKNOWN, "injected");
          }
          return rejection.get();
        });
  }

  private void assertDenied(CompletableFuture<?> call, boolean isAmbiguous) {
    ErrorCode expectedCode = isAmbiguous ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.PERMISSION_DENIED;
    assertThatThrownBy(() -> await(call))
        .hasMessageContaining("revoked")
        .isInstanceOfSatisfying(
            RegionStoreException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
    runForMillis(60_000);
    assertThat(attemptCount).isEqualTo(2);
  }
}
