package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.DeleteRangeResponse;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A denial ends the retries, and reports no effect only if every attempt was rejected. */
class AttemptGuardTest extends SimulatedClientTest {
  private static final Rejection OFFLINE =
      Rejection.newBuilder().setReason(Rejection.Reason.OFFLINE).build();

  private int attemptCount;
  private final AttemptGuard guard =
      () -> attemptCount == 0 ? null : new StoreException(ErrorCode.PERMISSION_DENIED, "revoked");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsWrite(boolean isAmbiguous) {
    failAttempts(
        DataMethods.WRITE,
        isAmbiguous,
        () -> WriteResponse.newBuilder().addRejections(OFFLINE).build());

    assertDenied(getGuardedTable().put("key", "f", "q", "value"), isAmbiguous);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsRangeDelete(boolean isAmbiguous) {
    failAttempts(
        DataMethods.DELETE_RANGE,
        isAmbiguous,
        () -> DeleteRangeResponse.newBuilder().setRejection(OFFLINE).build());

    assertDenied(getGuardedTable().deleteRange(encodeUtf8("a"), encodeUtf8("b")), isAmbiguous);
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
        ((GatewayClient) client).getGuardedAdmin(guard).dropTable(FakeCluster.TABLE_NAME),
        isAmbiguous);
  }

  private AsyncTable getGuardedTable() {
    return ((GatewayClient) client).getGuardedTable(FakeCluster.TABLE_NAME, guard);
  }

  private <Q, R> void failAttempts(
      RpcMethod<Q, R> method, boolean isAmbiguous, Supplier<R> rejection) {
    firstServer.serve(
        method,
        _ -> {
          attemptCount++;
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
    assertThat(attemptCount).isOne();
  }
}
