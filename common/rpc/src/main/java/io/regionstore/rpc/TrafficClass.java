package io.regionstore.rpc;

/** A traffic class has its own connection to each peer, so that none queues behind another. */
public enum TrafficClass {
  /** Heartbeats, commits and fences: small and urgent. */
  CONTROL,
  /** Reads, writes and log appends. */
  DATA,
  /** A client's large write requests. */
  LARGE_WRITE,
  /** Flush, compaction and repair transfers. */
  BULK,
  /** Reads of a log that offline ranges wait for. */
  REPLAY
}
