package io.regionstore.rpc;

import static io.regionstore.rpc.ManualChannel.encodeHeader;
import static io.regionstore.rpc.WireFormat.REQUEST;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.regionstore.rpc.ManualChannel.Frame;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Accepted connections that share one {@link TransportMemory}. */
class ServerConnectionTest {
  private static final int LIMIT_BYTES = 4 << 20;
  private static final int LARGE_BYTES = 1 << 20;
  private static final int SMALL_BYTES = 10_000;
  private static final int MAX_REQUEST_BYTES = 2 * LIMIT_BYTES;
  private static final int CONNECTION_COUNT = 100;

  /** A request starts with the size of its response. */
  private static final Codec<Integer> REQUEST_CODEC =
      new Codec<>() {
        @Override
        public void encode(Integer responseBytes, ByteBuf output) {
          output.writeInt(responseBytes);
        }

        @Override
        public void checkEncodedBytes(int sizeBytes) {
          StoreException.checkArgument(sizeBytes <= MAX_REQUEST_BYTES, "too large");
        }

        @Override
        public Integer decode(ByteBuf input) {
          return input.readInt();
        }
      };

  private static final RpcMethod<Integer, BytesValue> GET = defineMethod(5, TrafficClass.DATA);
  private static final RpcMethod<Integer, BytesValue> HEARTBEAT =
      defineMethod(210, TrafficClass.CONTROL);
  private static final RpcMethod<Integer, BytesValue> APPEND_LOG =
      defineMethod(361, TrafficClass.DATA);

  private final TransportMemory memory = TransportMemory.createWithLimit(LIMIT_BYTES);
  private final List<ManualChannel> channels = new ArrayList<>();
  private final AtomicLong callerStartNanos = new AtomicLong();

  @AfterEach
  void closeChannelsAndCheckBudgets() {
    channels.forEach(ManualChannel::finishAndReleaseAll);
    assertThat(memory.partialFrames().isEmpty()).isTrue();
    assertThat(memory.waitingRequests().isEmpty()).isTrue();
    assertThat(memory.unsentResponses().isEmpty()).isTrue();
    assertThat(sumAllocatedBytes()).isZero();
  }

  @Test
  void boundsUnsentResponsesOverAllConnections() throws ProtocolException {
    fillResponseBudget();

    assertThat(sumAllocatedBytes()).isLessThan(LIMIT_BYTES + LARGE_BYTES);
    assertError(channels.get(CONNECTION_COUNT - 1), ErrorCode.OUTCOME_UNKNOWN);
    assertResponse(sendRequest(GET, SMALL_BYTES, SMALL_BYTES));
    assertResponse(sendRequest(HEARTBEAT, SMALL_BYTES, LARGE_BYTES));
    assertResponse(channels.get(0));
    assertResponse(sendRequest(GET, SMALL_BYTES, LARGE_BYTES));
  }

  @Test
  void boundsPartialRequestsOverAllConnections() throws ProtocolException {
    fillFrameBudget();

    assertThat(sumAllocatedBytes()).isLessThan(LIMIT_BYTES + LIMIT_BYTES / 4 + LARGE_BYTES);
    assertResponse(sendRequest(GET, SMALL_BYTES, 0));
    assertResponse(sendRequest(HEARTBEAT, LARGE_BYTES, 0));
    assertResponse(sendRequest(APPEND_LOG, LARGE_BYTES, 0));
    channels.get(0).receiveZeros(1);
    assertResponse(channels.get(0));
    assertResponse(sendRequest(GET, LARGE_BYTES, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 15, 16, 17, 1_000})
  void rejectsSkippedRequestAndHandlesNextOne(int firstReadBytes) throws ProtocolException {
    fillFrameBudget();
    ManualChannel channel = openChannel();
    ByteBuf input =
        encodeRequest(GET, LARGE_BYTES, 0).writeBytes(encodeRequest(GET, SMALL_BYTES, 0));

    channel.receiveBytes(input.readSlice(firstReadBytes));
    channel.receiveBytes(input);
    for (int second = 0; second < WaitingRequest.MAX_WAIT_SECONDS; second++) {
      channel.pipeline().get(ServerConnection.class).closeIfIdle();
    }

    assertThat(channel.readFrames())
        .filteredOn(frame -> frame.callId() != WireFormat.CONTROL_CALL_ID)
        .extracting(Frame::type, Frame::subject)
        .containsExactlyInAnyOrder(
            tuple(WireFormat.RESPONSE, 0),
            tuple(WireFormat.ERROR, ErrorCode.UNAVAILABLE.getNumber()));
  }

  @Test
  void resumesWaitingRequestWhenMemoryIsFree() throws ProtocolException {
    ManualChannel admitted = startRequest(GET, LIMIT_BYTES, 0);
    ManualChannel waiting = sendRequest(GET, LIMIT_BYTES, 0);
    for (int second = 0; second < 2; second++) {
      runPeriodicChecks();
      assertThat(waiting.readFrames())
          .extracting(Frame::subject)
          .containsExactly(WireFormat.REPORT_PROGRESS);
    }

    admitted.receiveZeros(1);

    assertResponse(waiting);
  }

  @Test
  void sendsNoRejectionForWaitingRequestThatCompletesInSameRead() throws ProtocolException {
    fillFrameBudget();
    ManualChannel channel = openChannel();
    ByteBuf input = encodeRequest(GET, LARGE_BYTES, 0);

    channel.writeInbound(input.readRetainedSlice(1), input);

    assertResponse(channel);
  }

  @Test
  void completesRequestsAndResponsesAboveTheLimit() throws ProtocolException {
    startRequest(GET, SMALL_BYTES, 0);
    sendRequest(GET, SMALL_BYTES, SMALL_BYTES);
    for (int index = 0; index < 2; index++) {
      assertResponse(sendRequest(GET, MAX_REQUEST_BYTES, MAX_REQUEST_BYTES));
    }
  }

  @Test
  void rejectsOversizedOrUnservedRequestWithoutBufferingIt() throws ProtocolException {
    assertError(startRequest(GET, MAX_REQUEST_BYTES + 1, 0), ErrorCode.INVALID_ARGUMENT);
    assertError(
        startRequest(defineMethod(6, TrafficClass.DATA), LARGE_BYTES, 0), ErrorCode.UNAVAILABLE);
    assertThat(sumAllocatedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesStalledConnectionsOnlyWhileOthersAreRejected(boolean isUpload)
      throws ProtocolException {
    if (isUpload) {
      fillFrameBudget();
    } else {
      fillResponseBudget();
    }
    for (int second = 0; second < 3 * Connection.STALL_TIMEOUT_SECONDS; second++) {
      runPeriodicChecks();
    }
    assertThat(channels).allMatch(ManualChannel::isOpen);

    sendRequest(GET, LARGE_BYTES, LARGE_BYTES);
    runPeriodicChecks();

    assertThat(channels.get(0).isOpen()).isFalse();
    assertResponse(sendRequest(GET, LARGE_BYTES, LARGE_BYTES));
  }

  @Test
  void reportsAndKeepsUploadThatAdvances() throws ProtocolException {
    ManualChannel channel = openChannel();
    channel.writeInbound(encodeHeader(REQUEST, GET.id(), 7, MAX_REQUEST_BYTES));
    for (int second = 0; second < 2 * Connection.STALL_TIMEOUT_SECONDS; second++) {
      channel.receiveZeros(1);
      sendRequest(GET, LIMIT_BYTES, 0);
      assertThat(memory.getRejectionCount()).isGreaterThan(second);
      runPeriodicChecks();
      assertThat(channel.readFrames())
          .extracting(Frame::subject, frame -> frame.body().readLong())
          .containsExactly(tuple(WireFormat.REPORT_PROGRESS, 7L));
    }
    runPeriodicChecks();
    assertThat(channel.readFrames()).isEmpty();
  }

  @Test
  void countsTimeoutFromArrivalWithinTransitAllowance() throws ProtocolException {
    ManualChannel channel = openChannel();
    long startNanos = System.nanoTime();
    channel.receiveControlFrame(
        REQUEST, WireFormat.SET_CALL_TIME, startNanos + Duration.ofDays(1).toNanos());
    channel.writeInbound(encodeRequest(GET, SMALL_BYTES, 0));

    assertResponse(channel);
    assertThat(callerStartNanos).hasValueBetween(startNanos, System.nanoTime());
  }

  @Test
  void rejectsExpiredRequestThatArrivesInParts() throws ProtocolException {
    ManualChannel channel = openChannel();
    channel.receiveControlFrame(
        REQUEST, WireFormat.SET_CALL_TIME, System.nanoTime() - Duration.ofHours(2).toNanos());
    channel.writeInbound(
        encodeHeader(
            REQUEST, GET.id(), WireFormat.encodeCallId(1, Duration.ofHours(1)), SMALL_BYTES));
    channel.receiveZeros(SMALL_BYTES);

    assertError(channel, ErrorCode.UNAVAILABLE);
  }

  private void fillResponseBudget() {
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      sendRequest(GET, SMALL_BYTES, LARGE_BYTES);
    }
  }

  private void fillFrameBudget() {
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      startRequest(GET, LARGE_BYTES, 0);
    }
  }

  private void runPeriodicChecks() {
    channels.stream()
        .filter(ManualChannel::isOpen)
        .forEach(
            channel -> {
              channel.pipeline().get(ServerConnection.class).closeIfIdle();
              channel.runPendingTasks();
            });
  }

  private long sumAllocatedBytes() {
    return channels.stream().mapToLong(ManualChannel::getAllocatedBytes).sum();
  }

  private ManualChannel sendRequest(RpcMethod<?, ?> method, int requestBytes, int responseBytes) {
    ManualChannel channel = startRequest(method, requestBytes, responseBytes);
    channel.receiveZeros(1);
    return channel;
  }

  /** Sends all but the last byte of a request on a new connection. */
  private ManualChannel startRequest(RpcMethod<?, ?> method, int requestBytes, int responseBytes) {
    ManualChannel channel = openChannel();
    ByteBuf request = encodeRequest(method, requestBytes, responseBytes);
    channel.writeInbound(request.writerIndex(request.writerIndex() - 1));
    return channel;
  }

  private ManualChannel openChannel() {
    var channel = new ManualChannel();
    var server = new RpcServer(channel.eventLoop(), memory, /* maxConnectionCount= */ 1);
    for (RpcMethod<Integer, BytesValue> method : List.of(GET, HEARTBEAT, APPEND_LOG)) {
      server.addEndpoint(
          method,
          responseBytes -> {
            callerStartNanos.set(CurrentCaller.getCaller().startNanos());
            return completedFuture(BytesValue.of(ByteString.copyFrom(new byte[responseBytes])));
          });
    }
    new ServerConnection(channel, server, memory, null).installHandlers(null);
    channel.writeInbound(
        Unpooled.buffer().writeInt(WireFormat.MAGIC).writeInt(ServerProtocol.VERSION));
    channels.add(channel);
    return channel;
  }

  private static ByteBuf encodeRequest(
      RpcMethod<?, ?> method, int requestBytes, int responseBytes) {
    return encodeHeader(REQUEST, method.id(), 1, requestBytes)
        .writeInt(responseBytes)
        .writeZero(requestBytes - Integer.BYTES);
  }

  private static void assertResponse(ManualChannel channel) throws ProtocolException {
    assertThat(channel.readFrames()).extracting(Frame::type).containsExactly(WireFormat.RESPONSE);
  }

  private static void assertError(ManualChannel channel, ErrorCode expectedCode)
      throws ProtocolException {
    assertThat(channel.readFrames())
        .extracting(Frame::type, Frame::subject)
        .containsExactly(tuple(WireFormat.ERROR, expectedCode.getNumber()));
  }

  private static RpcMethod<Integer, BytesValue> defineMethod(int id, TrafficClass trafficClass) {
    return new RpcMethod<>(
        id, "Test" + id, trafficClass, REQUEST_CODEC, Codec.forProtobuf(BytesValue.parser()));
  }
}
