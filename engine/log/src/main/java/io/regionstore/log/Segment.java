package io.regionstore.log;

import io.regionstore.fileservice.FileWriter;

/** A segment file as its writer knows it. Owned by the event loop. */
final class Segment {
  private final FileWriter writer;
  private long durableBytes;
  private long lastDurableLsn;
  private boolean hasFailed;

  Segment(FileWriter writer) {
    this.writer = writer;
  }

  FileWriter getWriter() {
    return writer;
  }

  long getFileId() {
    return writer.getFileId();
  }

  long getDurableBytes() {
    return durableBytes;
  }

  /** Returns the last LSN that this segment acknowledged, or 0. Later segments hold the rest. */
  long getLastDurableLsn() {
    return lastDurableLsn;
  }

  void recordDurable(Batch batch) {
    durableBytes += batch.getSizeBytes();
    lastDurableLsn = batch.getLastLsn();
  }

  boolean hasFailed() {
    return hasFailed;
  }

  void markFailed() {
    hasFailed = true;
  }

  /** Returns whether a new segment would have no better replicas than this one. */
  boolean isHealthy() {
    return !hasFailed && !writer.shouldReplace();
  }
}
