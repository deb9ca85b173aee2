package io.regionstore.rpc;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Writes the requests of a {@link ClientConnection}, and the control frames of their options. */
final class CallWriter {
  private final FrameWriter writer;
  private final int version;
  private final @Nullable ClientTls tls;
  private PeerClock peerClock = new PeerClock();

  /** Null before the first call of the stream. */
  private @Nullable CallerIdentity sentCaller;

  private long sentClusterId = CallOptions.NO_CLUSTER_ID;

  /**
   * Holds a call that needs the clock offset or the server's release, and those after it, until the
   * server has responded to the clock probe.
   */
  private @Nullable FrameWriter deferredWriter;

  /** Whether {@link #deferredWriter} holds a request with a cluster id, even an expired one. */
  private boolean hasDeferredClusterId;

  /** Whether a server of release 0.2.0 or earlier could handle this connection's requests. */
  private boolean mayIgnoreClusterId;

  CallWriter(FrameWriter writer, int version, @Nullable ClientTls tls) {
    this.writer = writer;
    this.version = version;
    this.tls = tls;
    this.mayIgnoreClusterId = version != ServerProtocol.VERSION;
  }

  boolean isFull() {
    return writer.isFull() || getOutput().isFull();
  }

  <Q> void writeCall(RpcMethod<Q, ?> method, long callId, Q request) {
    try {
      writeOptions(method.options());
      getOutput()
          .writeFrame(WireFormat.REQUEST, method.id(), callId, method.requestCodec(), request);
    } catch (RuntimeException exception) {
      if (method.options().hasStrictTimeout()) {
        // Any control frame ends the call time, which would otherwise apply to the next request.
        writeControlFrame(getOutput(), WireFormat.SET_CLUSTER_ID, sentClusterId);
      }
      throw exception;
    }
  }

  void invalidateClockOffset() {
    peerClock.invalidateOffset();
  }

  /**
   * Sends the deferred calls, or returns false if one needs a check of its cluster id that the
   * server lacks. A server that responds with an error counts every timeout from when it reads the
   * request.
   */
  boolean tryFinishClockProbe(int frameType, ByteBuf body) {
    if (frameType == WireFormat.RESPONSE) {
      long offsetNanos =
          peerClock.updateOffset(WireFormat.LONG_CODEC.decode(body), System.nanoTime());
      writeControlFrame(writer, WireFormat.SET_CLOCK_OFFSET, offsetNanos);
      mayIgnoreClusterId = false;
    } else if (hasDeferredClusterId) {
      return false;
    }
    peerClock.finishProbe();
    if (deferredWriter != null) {
      writer.takeFrames(deferredWriter);
      hasDeferredClusterId = false;
      deferredWriter = null;
    }
    return true;
  }

  void discardDeferredCalls() {
    if (deferredWriter != null) {
      deferredWriter.release();
      hasDeferredClusterId = false;
      deferredWriter = null;
    }
  }

  /** Discards the frames of a stream that has sent nothing. */
  void resetStream() {
    writer.resetStream();
    peerClock = new PeerClock();
    sentCaller = null;
    sentClusterId = CallOptions.NO_CLUSTER_ID;
  }

  private FrameWriter getOutput() {
    return deferredWriter == null ? writer : deferredWriter;
  }

  /** Only a server that checks cluster ids responds to a clock probe without an error. */
  private void deferCallsUntilReleaseIsKnown() {
    peerClock.invalidateOffset();
    if (peerClock.tryStartProbe(System.nanoTime())) {
      writeControlFrame(writer, WireFormat.READ_CLOCK, 0);
    }
    if (deferredWriter == null) {
      deferredWriter = writer.createDeferredWriter();
    }
    hasDeferredClusterId = true;
  }

  private void writeOptions(CallOptions options) {
    if (mayIgnoreClusterId && options.requiresClusterIdCheck()) {
      deferCallsUntilReleaseIsKnown();
    }
    writeCaller(options.caller());
    if (options.clusterId() != sentClusterId) {
      writeControlFrame(getOutput(), WireFormat.SET_CLUSTER_ID, options.clusterId());
      sentClusterId = options.clusterId();
    }
    if (options.hasStrictTimeout()) {
      long callNanos = System.nanoTime();
      if (peerClock.tryStartProbe(callNanos)) {
        writeControlFrame(writer, WireFormat.READ_CLOCK, 0);
      }
      if (deferredWriter == null && !peerClock.hasOffset(callNanos)) {
        deferredWriter = writer.createDeferredWriter();
      }
      writeControlFrame(
          getOutput(), WireFormat.SET_CALL_TIME, callNanos + options.transitAllowance().toNanos());
    }
  }

  private void writeCaller(CallerIdentity caller) {
    boolean isImplied =
        sentCaller == null
            ? caller.equals(CallerIdentity.SELF)
                && (tls == null || !tls.hasServerCredential() || version != WireFormat.VERSION)
            : caller.equals(sentCaller);
    if (!isImplied) {
      getOutput()
          .writeFrame(
              WireFormat.REQUEST,
              WireFormat.SET_CALLER,
              WireFormat.CONTROL_CALL_ID,
              WireFormat.CALLER_CODEC,
              caller);
    }
    sentCaller = caller;
  }

  private static void writeControlFrame(FrameWriter output, int methodId, long value) {
    output.writeFrame(
        WireFormat.REQUEST, methodId, WireFormat.CONTROL_CALL_ID, WireFormat.LONG_CODEC, value);
  }
}
