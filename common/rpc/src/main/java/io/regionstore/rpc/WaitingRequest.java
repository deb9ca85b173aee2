package io.regionstore.rpc;

import java.util.concurrent.TimeUnit;

/**
 * The partial request of a connection that is not read until the request's memory can be reserved.
 * Its bytes wait in the sender, and leave the network to the admitted requests. It holds only its
 * first read, from a budget of its own, so it cannot block them. Confined to the event loop.
 */
final class WaitingRequest {
  static final int MAX_WAIT_SECONDS = 30;

  private static final long POLL_INTERVAL_MILLIS = 50;

  private final ServerConnection connection;
  private final MemoryBudget.Account account;
  private int bodyBytes;
  private int waitedSeconds;
  private boolean isPollScheduled;

  WaitingRequest(ServerConnection connection, MemoryBudget budget) {
    this.connection = connection;
    this.account = budget.createAccount();
  }

  boolean isWaiting() {
    return bodyBytes > 0;
  }

  void startWait(int requestBodyBytes) {
    bodyBytes = requestBodyBytes;
    waitedSeconds = 0;
    connection.updateAutoRead();
    schedulePoll();
  }

  void endWait() {
    if (isWaiting()) {
      bodyBytes = 0;
      account.setHeldBytes(0);
      connection.updateAutoRead();
    }
  }

  /** Called after each read. Rejects the request if its buffer exceeds the budget. */
  void reserveBuffer() {
    if (isWaiting()) {
      account.setHeldBytes(0);
      if (!account.tryReserveBytes(connection.decoder.getBufferCapacity())) {
        rejectRequest();
      }
    }
  }

  /** Called once a second. */
  void checkTimeout() {
    if (isWaiting() && ++waitedSeconds >= MAX_WAIT_SECONDS) {
      rejectRequest();
    }
  }

  private void rejectRequest() {
    connection.markFrameOverBudget();
    connection.decoder.skipPartialFrame();
    endWait();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task does nothing after the wait has ended.
  private void schedulePoll() {
    if (isWaiting() && !isPollScheduled) {
      isPollScheduled = true;
      connection
          .channel
          .eventLoop()
          .schedule(this::pollBudget, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void pollBudget() {
    isPollScheduled = false;
    if (isWaiting() && (connection.isDiscardingInput() || connection.tryReserveFrame(bodyBytes))) {
      endWait();
    }
    schedulePoll();
  }
}
