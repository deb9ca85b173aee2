package io.regionstore.fileservice;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The only writer of one file. After any call has failed, every later one fails. {@code FENCED}
 * means that a replica was fenced; any other code means that two replicas could not be reached.
 */
public interface FileWriter {
  long getFileId();

  /**
   * Appends a copy of the given bytes. Appends may be pipelined, and complete in order: in a log
   * segment, once two replicas have fsynced; in a store file, once the writer and the file servers
   * have capacity for more.
   */
  CompletableFuture<Void> append(byte[] bytes, int offset, int length);

  /** Completes once two replicas confirm, to a message sent now, that the file is not fenced. */
  CompletableFuture<Void> confirmNotFenced();

  /**
   * Fails with {@code UNAVAILABLE} if the coordinators are older than this file's servers. That
   * leaves the writer usable. Otherwise two of the servers will detect coordinators that lack a
   * write from before this call, or else the writer is closed. Call it after writing a record on
   * which appends will depend.
   */
  CompletableFuture<Void> checkCoordinatorsAreCurrent();

  /**
   * As {@link #checkCoordinatorsAreCurrent}, but it also works on a closed writer, and never closes
   * one. Servers that do not respond learn nothing.
   */
  CompletableFuture<Void> advanceCatalogVersions();

  /**
   * Sets what a log segment's writer asks before a failed append or barrier would leave it with one
   * replica. If {@code condition} is true, it sends that call again, and stays open. {@code FENCED}
   * always closes it.
   */
  void setRetryCondition(BooleanSupplier condition);

  /** Returns whether the writer has closed. That can happen without the failure of any future. */
  boolean isClosed();

  /** Returns whether a replica has failed or lags, and a new file would get a better set. */
  boolean shouldReplace();

  /**
   * Returns how many bytes of new writes fit on two replicas of a log segment. It may be negative.
   */
  long getAdmissibleBytes();

  /** Estimates the least space above {@code file-server.reserved-space} among the replicas. */
  long getUnreservedBytes();

  /** Returns whether an append to a log segment would fail for lack of disk space. */
  boolean isDiskFull();

  /** Completes once every append is fsynced on two replicas and the catalog has the length. */
  CompletableFuture<Void> seal();

  /** Releases the writer's resources and leaves the file unsealed. */
  void abandon();
}
