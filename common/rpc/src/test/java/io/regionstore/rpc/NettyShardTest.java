package io.regionstore.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.AbstractParser;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.Int32Value;
import com.google.protobuf.InvalidProtocolBufferException;
import io.regionstore.runtime.BootClockReading;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class NettyShardTest {
  private static final int SHARD_COUNT = 3;

  private final NettyRuntime server = NettyRuntime.create("server", 1, 1);
  private final NettyRuntime client = NettyRuntime.create("client", 1, 1);
  private final Address address = LocalPorts.reserveAddress();

  @AfterEach
  void closeRuntimes() {
    client.close();
    server.close();
  }

  @Test
  void allShardsReadOneBootClockWhoseSlewIsUnknownByDefault() {
    server.addShard();
    assertThat(server.getEnvironment().readBootClock().isSlewKnown()).isFalse();
    var reading = new BootClockReading(1, 2, 0, 0, /* isSlewKnown= */ true);

    server.setBootClock(() -> reading);

    assertThat(server.getShards())
        .extracting(shard -> shard.getEnvironment().readBootClock())
        .containsExactly(reading, reading);
  }

  @Test
  void decodesOffloadedCallOnAnotherThreadAndCompletesItOnTheLoop() {
    var decodingThread = new AtomicReference<Thread>();
    var parser =
        new AbstractParser<Int32Value>() {
          @Override
          public Int32Value parsePartialFrom(CodedInputStream input, ExtensionRegistryLite registry)
              throws InvalidProtocolBufferException {
            decodingThread.set(Thread.currentThread());
            return Int32Value.parser().parsePartialFrom(input, registry);
          }
        };
    RpcMethod<Int32Value, Int32Value> method =
        RpcMethod.ofProtobuf(500, "Echo", TrafficClass.CONTROL, Int32Value.parser(), parser);
    client.offloadCalls(methodId -> methodId == method.id());
    var loop = client.getEnvironment().getEventLoop();
    Thread loopThread = CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
    Supplier<CompletableFuture<List<Object>>> call =
        () ->
            client
                .getTransport()
                .call(address, method, Int32Value.of(7), Duration.ofSeconds(50))
                .handle(
                    (response, failure) ->
                        List.of(
                            failure == null ? response : StoreException.getCode(failure),
                            Thread.currentThread()));

    assertThat(Futures.invokeOn(loop, call).join())
        .containsExactly(ErrorCode.CONNECTION_REFUSED, loopThread);

    server.getTransport().serve(method, CompletableFuture::completedFuture);
    server.listen(address);
    await()
        .until(
            () -> Futures.invokeOn(loop, call).join(),
            List.of(Int32Value.of(7), loopThread)::equals);
    assertThat(decodingThread.get()).isNotNull().isNotSameAs(loopThread);
  }

  @ParameterizedTest
  @CsvSource({
    "DATA, 0, 0",
    "DATA, 2, 2",
    "BULK, 1, 1",
    "DATA, 3, 0",
    "CONTROL, 4, 1",
    "DATA, -1, 2"
  })
  void handlesPipelinedCallsOnTheLoopOfTheAddressedShard(
      TrafficClass trafficClass, int shardIndex, int expectedShardIndex) {
    RpcMethod<BytesValue, Int32Value> method =
        RpcMethod.ofProtobuf(
            500, "GetShardIndex", trafficClass, BytesValue.parser(), Int32Value.parser());
    for (int index = 1; index < SHARD_COUNT; index++) {
      server.addShard();
    }
    for (NettyShard shard : server.getShards()) {
      shard
          .getTransport()
          .serve(method, request -> completedFuture(Int32Value.of(findCurrentShardIndex())));
    }
    server.listen(address);
    BytesValue request = BytesValue.of(ByteString.copyFrom(new byte[50_000]));
    Supplier<CompletableFuture<Int32Value>> call =
        () ->
            client
                .getTransport()
                .call(address.withShardIndex(shardIndex), method, request, Duration.ofSeconds(50));

    List<Int32Value> responses =
        Futures.invokeOn(
                client.getEnvironment().getEventLoop(),
                () -> Futures.collectAll(Stream.generate(call).limit(100).toList()))
            .join();

    assertThat(responses).hasSize(100).containsOnly(Int32Value.of(expectedShardIndex));
  }

  @Test
  void respondsToLivenessProbeWhileEventLoopIsBlocked() {
    server.serveLivenessProbes();
    server.listen(address);
    Supplier<Boolean> probe =
        () ->
            Futures.invokeOn(
                    client.getEnvironment().getEventLoop(),
                    () ->
                        LivenessProbe.sendProbe(
                            client.getTransport(), address, Duration.ofSeconds(50)))
                .join();
    assertThat(probe.get()).isTrue();
    var release = new CompletableFuture<Void>();
    server.getEnvironment().getEventLoop().execute(release::join);

    try {
      assertThat(probe.get()).isTrue();
    } finally {
      release.complete(null);
    }
  }

  private int findCurrentShardIndex() {
    return IntStream.range(0, SHARD_COUNT)
        .filter(
            index ->
                server.getShards().get(index).getEnvironment().getEventLoop().isCurrentThread())
        .findFirst()
        .orElseThrow();
  }
}
