package io.regionstore.rpc;

import static io.regionstore.rpc.ManualChannel.encodeHeader;
import static io.regionstore.rpc.WireFormat.RESPONSE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The timeouts of an outbound connection, by a manual clock. */
class TransferProgressTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MAX_EXTENSION = Duration.ofSeconds(25);
  private static final RpcMethod<String, String> ECHO =
      new RpcMethod<>(500, "Echo", TrafficClass.DATA, WireFormat.TEXT_CODEC, WireFormat.TEXT_CODEC);
  private static final RpcMethod<String, String> EXTENSIBLE_ECHO =
      ECHO.withMaxExtension(MAX_EXTENSION);

  private final TransportMemory memory = TransportMemory.createWithLimit(1 << 10);
  private final Sockets sockets = new Sockets("test", memory);
  private final ManualChannel channel = new ManualChannel();
  private ClientConnection connection;
  private long nowNanos;

  private final class ManualClockLoop implements EventLoop {
    @Override
    public long getMonotonicNanos() {
      return nowNanos;
    }

    @Override
    public void execute(Runnable task) {
      channel.eventLoop().execute(task);
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
      throw new UnsupportedOperationException("the test calls expireCalls itself");
    }

    @Override
    public boolean isCurrentThread() {
      return true;
    }
  }

  @BeforeEach
  void openConnection() {
    var client = new RpcClient(sockets, new ManualClockLoop(), Runnable::run, 1);
    var route =
        new RpcClient.Route(new Address("127.0.0.1", 1), TrafficClass.DATA, WireFormat.VERSION);
    connection = new ClientConnection(channel, client, route, null, nowNanos);
    channel.pipeline().addLast(connection);
    // The writer's tasks run on this loop. Suspended, they do not use the channel.
    CompletableFuture.runAsync(
            () -> {
              channel.writeInbound(FrameDecoderTest.createPreamble());
              connection.writer.setSuspended(true);
            },
            sockets.getLoop())
        .join();
  }

  @AfterEach
  void closeConnection() {
    connection.close("the test has ended");
    channel.finishAndReleaseAll();
    sockets.shutDown();
    assertThat(memory.partialFrames().isEmpty()).isTrue();
    assertThat(memory.partialResponses().isEmpty()).isTrue();
  }

  @Test
  void awaitsAdvancingResponseAndThoseBehindIt() {
    var largeCall = sendCall(EXTENSIBLE_ECHO);
    var queuedCall = sendCall(EXTENSIBLE_ECHO);
    var fixedTimeoutCall = sendCall(ECHO);
    receiveResponseHeader(1, 20);

    advanceClock(20, () -> channel.receiveZeros(1));
    receiveResponseHeader(2, 0);

    assertThat(largeCall).isCompletedWithValue("\0".repeat(20));
    assertThat(queuedCall).isCompletedWithValue("");
    assertThat(fixedTimeoutCall).isCompletedExceptionally();
  }

  @Test
  void failsOneTimeoutAfterLastByte() {
    var call = sendCall(EXTENSIBLE_ECHO);
    receiveResponseHeader(1, 100);
    advanceClock(8, () -> channel.receiveZeros(1));

    assertTimesOutAfter(call, 5, () -> {});
  }

  @Test
  void failsAtMaxExtensionDespiteProgress() {
    var call = sendCall(EXTENSIBLE_ECHO);
    receiveResponseHeader(1, 100);

    assertTimesOutAfter(call, 30, () -> channel.receiveZeros(1));
  }

  @Test
  void grantsNoExtensionForWholeResponsesToOtherCalls() {
    assertTimesOutAfter(sendCall(EXTENSIBLE_ECHO), 5, () -> receiveResponseHeader(9, 0));
  }

  @Test
  void extendsOnlyCallsWhoseRequestsHaveNotArrived() {
    var arrivedCall = sendCall(EXTENSIBLE_ECHO);
    var largeCall = sendCall(EXTENSIBLE_ECHO);
    var queuedCall = sendCall(EXTENSIBLE_ECHO);
    Runnable reportProgress =
        () ->
            channel.receiveControlFrame(
                RESPONSE, WireFormat.REPORT_PROGRESS, WireFormat.encodeCallId(2, TIMEOUT));

    assertTimesOutAfter(arrivedCall, 5, reportProgress);
    advanceClock(10, reportProgress);
    receiveResponseHeader(2, 0);

    assertThat(largeCall).isCompletedWithValue("");
    assertTimesOutAfter(queuedCall, 5, () -> {});
  }

  @Test
  void skipsResponseBeyondBudgetAndReceivesNextOne() {
    MemoryBudget.Account otherConnection = memory.partialResponses().createAccount();
    assertThat(otherConnection.tryReserveBytes(1 << 20)).isTrue();
    var largeCall = sendCall(ECHO);
    var smallCall = sendCall(ECHO);

    receiveResponseHeader(1, 1 << 20);
    channel.receiveZeros(1 << 20);
    receiveResponseHeader(2, 1);
    channel.receiveZeros(1);
    otherConnection.setHeldBytes(0);

    assertThatThrownBy(() -> largeCall.getNow(""))
        .hasMessageContaining("overloaded")
        .extracting(StoreException::getCode)
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(smallCall).isCompletedWithValue("\0");
  }

  @Test
  void receivesResponseWhileRequestsExhaustTheirBudget() {
    MemoryBudget.Account uploadConnection = memory.partialFrames().createAccount();
    assertThat(uploadConnection.tryReserveBytes(1 << 20)).isTrue();
    var call = sendCall(ECHO);

    receiveResponseHeader(1, 1 << 20);
    channel.receiveZeros(1 << 20);
    uploadConnection.setHeldBytes(0);

    assertThat(call.getNow("")).hasSize(1 << 20);
  }

  private CompletableFuture<String> sendCall(RpcMethod<String, String> method) {
    return connection.sendCall(method, "", TIMEOUT, nowNanos);
  }

  private void receiveResponseHeader(long callNumber, int bodyBytes) {
    channel.writeInbound(
        encodeHeader(RESPONSE, 0, WireFormat.encodeCallId(callNumber, TIMEOUT), bodyBytes));
  }

  /** Runs {@code serverAction} after each second. */
  private void advanceClock(int secondCount, Runnable serverAction) {
    for (int second = 0; second < secondCount; second++) {
      nowNanos += Duration.ofSeconds(1).toNanos();
      serverAction.run();
      connection.expireCalls(nowNanos);
    }
  }

  private void assertTimesOutAfter(
      CompletableFuture<String> call, int secondCount, Runnable serverAction) {
    advanceClock(secondCount - 1, serverAction);
    assertThat(call).isNotDone();
    advanceClock(1, serverAction);
    assertThatThrownBy(() -> call.getNow("")).hasMessageContaining("no response within");
  }
}
