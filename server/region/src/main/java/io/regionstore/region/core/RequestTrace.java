package io.regionstore.region.core;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.SlowRequest;
import io.regionstore.protocol.SlowRequest.Kind;
import io.regionstore.rpc.CurrentCaller;

/** The origin of one request, and its time in each phase. Confined to the event loop. */
public final class RequestTrace {
  /** The parts of a request's duration, which {@link SlowRequest} defines. */
  public enum Phase {
    QUEUE,
    EXECUTION,
    STORAGE,
    LOG
  }

  private static final int PHASE_COUNT = Phase.values().length;

  private final CurrentCaller caller = CurrentCaller.getCaller();
  private final Kind kind;
  private final long tableId;
  private final ByteString firstKey;
  private final long startNanos;
  private final long[] nanosByPhase = new long[PHASE_COUNT];
  private Phase phase = Phase.QUEUE;
  private long phaseStartNanos;
  private long rowCount;

  /** A request without an operation id is identified by its connection. */
  private long clientId = caller.description().hashCode();

  RequestTrace(Kind kind, long tableId, ByteString firstKey, long startNanos) {
    this.kind = kind;
    this.tableId = tableId;
    this.firstKey = truncateKey(firstKey);
    this.startNanos = startNanos;
    phaseStartNanos = startNanos;
  }

  @SuppressWarnings("EnumOrdinal") // An EnumMap would box four values per request.
  void enterPhase(Phase nextPhase, long nowNanos) {
    nanosByPhase[phase.ordinal()] += nowNanos - phaseStartNanos;
    phase = nextPhase;
    phaseStartNanos = nowNanos;
  }

  /** A write's step continues the previous step, whereas a read's step starts again. */
  void recordStepRows(long stepRowCount) {
    rowCount = isWrite() ? rowCount + stepRowCount : stepRowCount;
  }

  public boolean isWrite() {
    return kind == Kind.WRITE || kind == Kind.UPDATE;
  }

  public CurrentCaller getCaller() {
    return caller;
  }

  public long getClientId() {
    return clientId;
  }

  public void setClientId(long clientId) {
    this.clientId = clientId;
  }

  public long getTableId() {
    return tableId;
  }

  ByteString getFirstKey() {
    return firstKey;
  }

  long getStartNanos() {
    return startNanos;
  }

  long getRowCount() {
    return rowCount;
  }

  /** Ends the current phase at {@code nowNanos}. */
  SlowRequest.Builder describeRequest(long nowNanos) {
    enterPhase(phase, nowNanos);
    return SlowRequest.newBuilder()
        .setKind(kind)
        .setClient(caller.description())
        .setTableId(tableId)
        .setFirstKey(firstKey)
        .setRowCount(rowCount)
        .setDurationNanos(nowNanos - startNanos)
        .setQueueNanos(getPhaseNanos(Phase.QUEUE))
        .setExecutionNanos(getPhaseNanos(Phase.EXECUTION))
        .setStorageNanos(getPhaseNanos(Phase.STORAGE))
        .setLogNanos(getPhaseNanos(Phase.LOG));
  }

  @SuppressWarnings("EnumOrdinal")
  long getPhaseNanos(Phase endedPhase) {
    return nanosByPhase[endedPhase.ordinal()];
  }

  /** An invalid request's key has any length. A scan's bound can be one byte longer than a key. */
  private static ByteString truncateKey(ByteString key) {
    int maxLength = Limits.MAX_KEY_BYTES + 1;
    return key.size() <= maxLength
        ? key
        : ByteString.copyFrom(key.substring(0, maxLength).toByteArray());
  }
}
