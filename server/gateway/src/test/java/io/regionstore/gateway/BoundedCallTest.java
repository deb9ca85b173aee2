package io.regionstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowResponse;
import com.google.bigtable.v2.PingAndWarmRequest;
import com.google.bigtable.v2.PingAndWarmResponse;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.ServerChannel;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.WeightedSemaphore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a service that holds its writes, as during an outage, with the pools of a small heap. */
@Timeout(120)
class BoundedCallTest {
  private static final int HEAP_BYTES = 16 << 20;
  private static final int UNREAD_RESPONSE_BYTES = 1_500_000;

  private final GatewayMemory memory = new GatewayMemory(HEAP_BYTES);
  private final NettyRuntime runtime = NettyRuntime.create("gateway", 1, 1);
  private final CompletableFuture<MutateRowResponse> writeResult = new CompletableFuture<>();
  private final BlockingQueue<Status.Code> statusCodes = new LinkedBlockingQueue<>();
  private final AtomicLong deliveredBytes = new AtomicLong();
  private final AtomicLong completedReadCount = new AtomicLong();
  private final AtomicLong pendingBytes = new AtomicLong();
  private final UnpooledByteBufAllocator allocator =
      new UnpooledByteBufAllocator(/* preferDirect= */ true);
  private Server server;
  private ManagedChannel channel;

  private final class HoldingService extends BigtableGrpc.BigtableImplBase {
    @Override
    public void mutateRow(MutateRowRequest request, StreamObserver<MutateRowResponse> observer) {
      deliveredBytes.addAndGet(request.getRowKey().size());
      Calls.sendResponse(observer, () -> writeResult);
    }

    @Override
    public void readRows(ReadRowsRequest request, StreamObserver<ReadRowsResponse> observer) {
      ByteString key = ByteString.copyFrom(new byte[UNREAD_RESPONSE_BYTES]);
      observer.onNext(ReadRowsResponse.newBuilder().setLastScannedRowKey(key).build());
      observer.onCompleted();
      completedReadCount.incrementAndGet();
    }

    @Override
    public void pingAndWarm(
        PingAndWarmRequest request, StreamObserver<PingAndWarmResponse> observer) {
      observer.onNext(PingAndWarmResponse.getDefaultInstance());
      observer.onCompleted();
    }
  }

  @BeforeEach
  void startServer() throws IOException {
    var interceptor =
        new RejectionInterceptor(
            memory,
            runtime.getNettyEventLoop(),
            Duration.ofMillis(100),
            pendingBytes::get,
            _ -> Futures.completedVoid());
    var channelFactory =
        new ReflectiveChannelFactory<ServerChannel>(runtime.getServerChannelClass());
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .channelFactory(() -> ResetCodeRewriter.addToConnections(channelFactory.newChannel()))
            .bossEventLoopGroup(runtime.getNettyEventLoop())
            .workerEventLoopGroup(runtime.getNettyEventLoop())
            .withChildOption(ChannelOption.ALLOCATOR, allocator)
            .directExecutor()
            .maxInboundMessageSize(RequestLimits.MAX_DATA_REQUEST_BYTES)
            .addStreamTracerFactory(RequestTracer.FACTORY)
            .addTransportFilter(ConnectionUsage.FILTER)
            .addService(interceptor.wrapService(new HoldingService().bindService(), List.of()))
            .build()
            .start();
    channel =
        NettyChannelBuilder.forAddress(server.getListenSockets().getFirst())
            .usePlaintext()
            .flowControlWindow(1 << 20)
            .build();
  }

  @AfterEach
  void stopServer() throws InterruptedException {
    channel.shutdownNow();
    server.shutdownNow().awaitTermination();
    runtime.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {20_000, 500_000})
  void boundsWriteBacklogAndServesOtherCalls(int requestBytes) throws InterruptedException {
    int callCount = 2 * HEAP_BYTES / requestBytes;
    int minRejectedCount = callCount * 3 / 4;
    IntStream.range(0, callCount).forEach(_ -> startWrite(requestBytes));

    assertThat(takeStatusCodes(minRejectedCount)).containsOnly(Status.Code.UNAVAILABLE);
    assertThat(sendPing("")).isEqualTo(PingAndWarmResponse.getDefaultInstance());
    assertThat(deliveredBytes).hasValueLessThan(HEAP_BYTES / 10);

    writeResult.complete(MutateRowResponse.getDefaultInstance());
    List<Status.Code> remainingCodes = takeStatusCodes(callCount - minRejectedCount);
    assertThat(remainingCodes)
        .contains(Status.Code.OK)
        .isSubsetOf(Status.Code.OK, Status.Code.UNAVAILABLE);
    assertThat(deliveredBytes)
        .hasValue((long) requestBytes * Collections.frequency(remainingCodes, Status.Code.OK));
    awaitEmptyPools();
  }

  /** The frames of an unknown type replace those of other streams, which need flow control. */
  @Test
  void retainsNoOtherFramesWithPartOfRequest() throws Exception {
    int partCount = 60;
    int partBytes = 1 << 10;
    byte[] request =
        MutateRowRequest.newBuilder()
            .setRowKey(ByteString.copyFrom(new byte[partCount * partBytes]))
            .build()
            .toByteArray();
    ByteBuffer message =
        ByteBuffer.allocate(5 + request.length)
            .put((byte) 0)
            .putInt(request.length)
            .put(request)
            .flip();
    try (var connection = new RawConnection(server.getPort())) {
      connection.startCall(BigtableGrpc.getMutateRowMethod());
      connection.awaitProcessing();
      var part = new byte[partBytes];
      for (int index = 0; index < partCount; index++) {
        message.get(part);
        connection.sendData(part, /* isLast= */ false);
        connection.sendIgnoredFrames(4);
      }
      connection.awaitProcessing();

      assertThat(allocator.metric().usedDirectMemory())
          .isBetween((long) partCount * partBytes, 1L << 19);
      connection.sendData(
          Arrays.copyOfRange(message.array(), message.position(), message.limit()),
          /* isLast= */ true);
      connection.awaitProcessing();
      assertThat(deliveredBytes).hasValue((long) partCount * partBytes);
    }
  }

  @Test
  void admitsRequestLargerThanPoolsAndNeverDeliversCancelledWaiter() throws InterruptedException {
    startWrite(HEAP_BYTES);
    await().until(() -> deliveredBytes.get() > 0);
    try (var context = Context.current().withCancellation()) {
      context.run(() -> startWrite(HEAP_BYTES));
      await().until(memory.parsedWrites::hasWaiters);
    }
    await().until(() -> !memory.parsedWrites.hasWaiters());

    writeResult.complete(MutateRowResponse.getDefaultInstance());

    assertThat(takeStatusCodes(2)).containsExactlyInAnyOrder(Status.Code.CANCELLED, Status.Code.OK);
    awaitEmptyPools();
    assertThat(deliveredBytes).hasValue(HEAP_BYTES);
  }

  @Test
  void rejectsWriteWhileOperationsOfEndedCallsFillClients() throws InterruptedException {
    pendingBytes.set(HEAP_BYTES);
    startWrite(1);
    assertThat(takeStatusCodes(1)).containsExactly(Status.Code.UNAVAILABLE);
  }

  @Test
  void releasesUploadedBytesBeforeStreamCloses() {
    var call =
        new CallMemory(
            memory,
            RequestLimits.selectLimits(BigtableGrpc.getMutateRowMethod()),
            new ConnectionUsage());
    call.reserveUnparsedBytes(100_000);

    call.releaseRequest();

    assertThat(memory.writeCalls.getUsedBytes()).isEqualTo(CallMemory.CALL_OVERHEAD_BYTES);
  }

  @Test
  void appliesSizeLimitOfMethod() {
    assertThatThrownBy(() -> sendPing("x".repeat(3 << 20)))
        .hasMessageStartingWith("INVALID_ARGUMENT")
        .hasMessageEndingWith("the limit is 2097152");
    awaitEmptyPools();
  }

  @Test
  void releasesClientStreamOfCallRejectedDuringUpload() {
    String name = "x".repeat(30 << 20);
    for (int callIndex = 0; callIndex < 3; callIndex++) {
      assertThatThrownBy(() -> sendPing(name)).hasMessageStartingWith("INVALID_ARGUMENT");
    }
    assertThat(sendPing("")).isEqualTo(PingAndWarmResponse.getDefaultInstance());

    // A graceful shutdown completes only when the connection has no open stream.
    channel.shutdown();
    await().until(channel::isTerminated);
    awaitEmptyPools();
  }

  /** The third response takes the pool above three quarters. */
  @Test
  void resetsCompletedCallWhoseUnreadResponseFillsPool() throws InterruptedException {
    var calls = new ArrayList<ClientCall<?, ?>>();
    while (calls.size() < 3) {
      calls.add(startCall(BigtableGrpc.getReadRowsMethod(), ReadRowsRequest.getDefaultInstance()));
    }
    await().until(() -> completedReadCount.get() == calls.size());

    await().until(() -> memory.unsentResponses.getUsedBytes() <= 2 * UNREAD_RESPONSE_BYTES);

    calls.forEach(call -> call.request(1));
    assertThat(takeStatusCodes(calls.size()))
        .contains(Status.Code.INTERNAL)
        .isSubsetOf(Status.Code.INTERNAL, Status.Code.OK);
  }

  private PingAndWarmResponse sendPing(String name) {
    return BigtableGrpc.newBlockingStub(channel)
        .pingAndWarm(PingAndWarmRequest.newBuilder().setName(name).build());
  }

  private void startWrite(int keyBytes) {
    startCall(
            BigtableGrpc.getMutateRowMethod(),
            MutateRowRequest.newBuilder()
                .setRowKey(ByteString.copyFrom(new byte[keyBytes]))
                .build())
        .request(1);
  }

  private <Q, R> ClientCall<Q, R> startCall(MethodDescriptor<Q, R> method, Q request) {
    var call = channel.newCall(method, CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            statusCodes.add(status.getCode());
          }
        },
        new Metadata());
    call.sendMessage(request);
    call.halfClose();
    return call;
  }

  private List<Status.Code> takeStatusCodes(int count) throws InterruptedException {
    var codes = new ArrayList<Status.Code>();
    while (codes.size() < count) {
      codes.add(statusCodes.take());
    }
    return codes;
  }

  private void awaitEmptyPools() {
    for (WeightedSemaphore pool :
        List.of(memory.writeCalls, memory.readCalls, memory.largeRequests, memory.parsedWrites)) {
      await().until(() -> pool.getUsedBytes() == 0);
    }
  }
}
