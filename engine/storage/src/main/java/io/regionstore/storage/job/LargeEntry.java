package io.regionstore.storage.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.runtime.Futures;
import io.regionstore.storage.LargeRowMemory;
import io.regionstore.storage.file.BlockCodec;
import io.regionstore.storage.file.ExternalValue;
import io.regionstore.storage.read.StoredValues;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * A row or deduplication record that a flush or compaction copies in a step of its own, within the
 * server's budget for large values.
 *
 * @param writer writes the entry, given the contents of the external values, in the background
 */
record LargeEntry(StoredValues values, Consumer<List<ExternalValue.Content>> writer) {
  CompletableFuture<Void> copyTo(PhysicalFile file, MergeJob.Resources resources) {
    // The throttle's wait follows the budget's release, since other shards may need the budget.
    var permits = new ArrayList<CompletableFuture<Void>>();
    IntFunction<CompletableFuture<Void>> requestPermit =
        length -> {
          permits.add(resources.throttle().awaitPermit(length));
          return Futures.completedVoid();
        };
    return runWithinBudget(
            resources,
            () ->
                loadContents(resources)
                    .thenCompose(contents -> resources.runInBackground(() -> writeEntry(contents)))
                    .thenCompose(_ -> file.appendPendingBytes(1, requestPermit))
                    .thenRun(() -> file.getBuffer().releaseLargeArray()))
        .thenCompose(_ -> Futures.awaitAll(permits));
  }

  private CompletableFuture<Void> runWithinBudget(
      MergeJob.Resources resources, Supplier<CompletableFuture<Void>> copy) {
    long sizeBytes = values.getSizeBytes();
    return sizeBytes > LargeRowMemory.MAX_SMALL_ROW_BYTES
        ? resources
            .largeEntryBudget()
            .runTask(resources.environment().getEventLoop(), sizeBytes, _ -> copy.get())
        : resources.cache().getLargeValueBudget().runTask(sizeBytes, copy);
  }

  /** Reads one block at a time, so that only one is in memory in both forms. */
  private CompletableFuture<List<ExternalValue.Content>> loadContents(
      MergeJob.Resources resources) {
    var contents = new ArrayList<ExternalValue.Content>();
    CompletableFuture<Boolean> loading = completedFuture(true);
    for (ExternalValue value : values.listExternalValues()) {
      loading =
          loading
              .thenCompose(
                  _ ->
                      BlockCodec.readVerifiedBlock(
                          resources.fileAccess(), value.fileId(), value.handle()))
              .thenCompose(block -> resources.runInBackground(() -> value.decodeContent(block)))
              .thenApply(contents::add);
    }
    return loading.thenApply(_ -> contents);
  }

  /** Frees the inputs before the output is appended. */
  private boolean writeEntry(List<ExternalValue.Content> contents) {
    writer.accept(contents);
    contents.clear();
    return true;
  }
}
