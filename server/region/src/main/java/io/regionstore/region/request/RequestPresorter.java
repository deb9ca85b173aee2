package io.regionstore.region.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CheckAndMutate;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.UpdateRequest;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.runtime.BackgroundQueue;
import io.regionstore.runtime.Environment;
import io.regionstore.storage.row.MutationSorter;
import java.util.concurrent.CompletableFuture;

/**
 * Replaces a request that has a row of very many mutations with an equivalent one in which they are
 * sorted. The sort runs off the event loop, which then applies the row in linear time.
 */
public final class RequestPresorter {
  /** Shorter mutations take the event loop a few milliseconds at most. */
  private static final int MIN_PRESORTED_BYTES = 64 << 10;

  private final BackgroundQueue queue;

  public RequestPresorter(Environment environment) {
    this.queue = new BackgroundQueue(environment, "sorts of large rows");
  }

  static boolean needsSort(RowEntryCursor entry) {
    return entry.getMutationsLength() > MIN_PRESORTED_BYTES
        && MutationSorter.hasManyMutations(
            entry.getArray(), entry.getMutationsOffset(), entry.getMutationsLength());
  }

  /** Throws {@code UNAVAILABLE} if too many sorts are pending. */
  CompletableFuture<WriteRequest> sortWrite(WriteRequest request) {
    return queue.submitComputation(request.length(), () -> sortEntries(request));
  }

  /** As {@link #sortWrite}, but completes at once if {@code request} needs no sort. */
  CompletableFuture<UpdateRequest> sortUpdate(UpdateRequest request) {
    CheckAndMutate check = request.getCheckAndMutate();
    if (!isLargeBranch(check.getMutationsIfTrue()) && !isLargeBranch(check.getMutationsIfFalse())) {
      return completedFuture(request);
    }
    return queue.submitComputation(
        request.getSerializedSize(),
        () ->
            request.toBuilder()
                .setCheckAndMutate(
                    check.toBuilder()
                        .setMutationsIfTrue(sortBranch(check.getMutationsIfTrue()))
                        .setMutationsIfFalse(sortBranch(check.getMutationsIfFalse())))
                .build());
  }

  private static boolean isLargeBranch(ByteString mutations) {
    return mutations.size() > MIN_PRESORTED_BYTES
        && MutationSorter.hasManyMutations(mutations.toByteArray(), 0, mutations.size());
  }

  private static ByteString sortBranch(ByteString mutations) {
    return UnsafeByteOperations.unsafeWrap(
        MutationSorter.sortMutations(mutations.toByteArray(), 0, mutations.size()));
  }

  private static WriteRequest sortEntries(WriteRequest request) {
    byte[] entries = request.entries();
    var output = new ByteWriter(request.length());
    var entry = new RowEntryCursor();
    for (entry.reset(entries, 0, request.length()); entry.advance(); ) {
      if (needsSort(entry)) {
        RowEntryCursor.writeEntry(
            output,
            entry.copyKey(),
            entry.getClientId(),
            entry.getOperationTimeNanos(),
            entry.copyResult(),
            MutationSorter.sortMutations(
                entries, entry.getMutationsOffset(), entry.getMutationsLength()));
      } else {
        output.writeBytes(entries, entry.getOffset(), entry.getLength());
      }
    }
    return new WriteRequest(
        request.tableId(), request.schemaVersion(), output.getArray(), output.getLength());
  }
}
