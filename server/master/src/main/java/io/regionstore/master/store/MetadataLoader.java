package io.regionstore.master.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads the metadata table into a {@link MetadataState}. Each page waits for file blocks and a read
 * barrier, so the key ranges of a large table are scanned concurrently. Nothing writes meanwhile.
 */
final class MetadataLoader {
  /** Gives at most eight ranges, each of which holds two pages in memory. */
  private static final int BISECTION_DEPTH = 3;

  private final MasterTerm term;
  private final Function<KeyRange, CompletableFuture<Optional<ByteString>>> findSplitKey;
  private final Function<KeyRange, CompletableFuture<ScanResponse>> scanPage;
  private final MetadataState state = new MetadataState(/* minServerId= */ 1);

  /** Pages are indexed one at a time, by a background thread that owns {@link #state} meanwhile. */
  private CompletableFuture<MetadataState> lastIndexing = completedFuture(state);

  MetadataLoader(
      MasterTerm term,
      Function<KeyRange, CompletableFuture<Optional<ByteString>>> findSplitKey,
      Function<KeyRange, CompletableFuture<ScanResponse>> scanPage) {
    this.term = term;
    this.findSplitKey = findSplitKey;
    this.scanPage = scanPage;
  }

  CompletableFuture<MetadataState> loadState(boolean isConcurrent) {
    return loadRange(KeyRange.ALL, isConcurrent ? BISECTION_DEPTH : 0)
        .thenCompose(_ -> lastIndexing);
  }

  private CompletableFuture<Void> loadRange(KeyRange range, int bisectionDepth) {
    if (bisectionDepth == 0) {
      return loadPages(range, Futures.completedVoid());
    }
    return findSplitKey
        .apply(range)
        .thenCompose(
            splitKey ->
                splitKey
                    .map(
                        key ->
                            CompletableFuture.allOf(
                                loadRange(new KeyRange(range.start(), key), bisectionDepth - 1),
                                loadRange(new KeyRange(key, range.end()), bisectionDepth - 1)))
                    .orElseGet(() -> loadRange(range, 0)));
  }

  /** Scans a page of {@code range} while the previous one is indexed. */
  private CompletableFuture<Void> loadPages(KeyRange range, CompletableFuture<?> previousIndexing) {
    return scanPage
        .apply(range)
        .thenCombine(previousIndexing, (page, _) -> page)
        .thenCompose(
            page -> {
              CompletableFuture<?> indexing = indexPage(page);
              return page.getResumeKey().isEmpty()
                  ? Futures.completedVoid()
                  : loadPages(new KeyRange(page.getResumeKey(), range.end()), indexing);
            });
  }

  private CompletableFuture<?> indexPage(ScanResponse page) {
    CompletableFuture<List<MetadataRow>> decoding =
        term.computeForActivation(() -> MetadataEntries.decodeRows(page));
    lastIndexing =
        lastIndexing
            .thenCompose(_ -> decoding)
            .thenCompose(
                rows ->
                    term.computeForActivation(
                        () -> {
                          rows.forEach(state::loadRow);
                          return state;
                        }));
    return lastIndexing;
  }
}
