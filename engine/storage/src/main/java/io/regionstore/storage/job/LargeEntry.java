package io.regionstore.storage.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.storage.file.ExternalValue;
import io.regionstore.storage.read.StoredValues;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A row or deduplication record that a flush or compaction copies in a step of its own, within the
 * server's budget for large values.
 *
 * @param writer writes the entry, given the contents of the external values, in the background
 */
record LargeEntry(StoredValues values, Consumer<List<ExternalValue.Content>> writer) {
  CompletableFuture<Void> copyTo(PhysicalFile file, MergeJob.Resources resources) {
    return resources
        .cache()
        .getLargeValueBudget()
        .runTask(
            values.getSizeBytes(),
            () ->
                loadContents(resources)
                    .thenCompose(contents -> resources.runInBackground(() -> writeEntry(contents)))
                    .thenCompose(_ -> file.appendPendingBytes(1))
                    .thenRun(() -> file.getBuffer().releaseLargeArray()));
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
                      resources
                          .fileAccess()
                          .read(value.fileId(), value.handle().offset(), value.handle().length()))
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
