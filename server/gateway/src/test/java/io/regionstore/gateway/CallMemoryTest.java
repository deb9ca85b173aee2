package io.regionstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.BigtableGrpc;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallMemoryTest {
  private final GatewayMemory memory = new GatewayMemory(256 << 20);
  private final ConnectionUsage heavyConnection = new ConnectionUsage();
  private final List<CallMemory> calls = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {100, 100_000, 1_000_000})
  void admitsWriteOfAnotherConnectionAfterOneHasFilledThePools(int requestBytes) {
    fillPools(requestBytes);
    long backlogCount = calls.size();
    var isDelivered = new AtomicBoolean();

    startWrite(new ConnectionUsage(), requestBytes, () -> isDelivered.set(true));
    calls.subList(0, 2).forEach(CallMemory::releaseAll);

    assertThat(backlogCount).isGreaterThan(20);
    assertThat(isDelivered).isTrue();
  }

  @Test
  void countsNoBytesForConnectionWhoseCallsHaveEnded() {
    fillPools(100_000);

    calls.forEach(CallMemory::releaseAll);

    assertThat(heavyConnection.writeBytes).isZero();
    assertThat(memory.writeCalls.getUsedBytes()).isZero();
  }

  private void fillPools(int requestBytes) {
    assertThatThrownBy(
            () ->
                IntStream.range(0, 100_000)
                    .forEach(_ -> startWrite(heavyConnection, requestBytes, () -> {})))
        .hasMessageContaining("is exhausted");
  }

  private void startWrite(ConnectionUsage usage, int requestBytes, Runnable callback) {
    var call =
        new CallMemory(
            memory, RequestLimits.selectLimits(BigtableGrpc.getMutateRowMethod()), usage);
    calls.add(call);
    call.reserveUnparsedBytes(requestBytes);
    call.acquireParsedBytes(requestBytes, /* fieldCount= */ 4, Runnable::run, callback);
  }
}
