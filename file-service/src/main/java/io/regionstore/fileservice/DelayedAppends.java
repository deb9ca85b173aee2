package io.regionstore.fileservice;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.function.ObjLongConsumer;

/**
 * Merges the small appends to one replica, and sends each at most a fixed delay late. Owned by the
 * event loop.
 */
final class DelayedAppends {
  /** A larger append saves little by waiting. */
  private static final int MAX_BYTES = 32 << 10;

  private final EventLoop loop;
  private final Duration delay;
  private final ObjLongConsumer<ByteBuf> sender;
  private ByteBuf pendingBytes = Unpooled.buffer(0);
  private long pendingOffset;
  private EventLoop.ScheduledTask timer = () -> {};

  /** {@code sender} gets the bytes of an append and their offset in the file. */
  DelayedAppends(EventLoop loop, Duration delay, ObjLongConsumer<ByteBuf> sender) {
    this.loop = loop;
    this.delay = delay;
    this.sender = sender;
  }

  /** Copies an append, or returns false after sending the earlier ones if it must not wait. */
  boolean tryAdd(ByteBuf bytes, long offset) {
    if (delay.isZero() || pendingBytes.readableBytes() + bytes.readableBytes() > MAX_BYTES) {
      sendPending();
      return false;
    }
    if (!pendingBytes.isReadable()) {
      pendingOffset = offset;
      timer = loop.schedule(delay, this::sendPending);
    }
    pendingBytes.writeBytes(bytes.duplicate());
    return true;
  }

  void sendPending() {
    if (pendingBytes.isReadable()) {
      timer.cancel();
      ByteBuf bytes = pendingBytes;
      pendingBytes = Unpooled.buffer(0);
      sender.accept(bytes, pendingOffset);
    }
  }
}
