package io.regionstore.client.internal.write;

import io.regionstore.client.BatchResult;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.RowFailure;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Failures;
import io.regionstore.client.internal.core.MutationSnapshot;
import io.regionstore.client.internal.write.TableWriter.OutcomeListener;
import io.regionstore.client.internal.write.TableWriter.RowWrite;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one batch, and collects their outcomes. */
public final class BatchWrite implements OutcomeListener {
  private final int rowCount;
  private final List<RowFailure> failures = new ArrayList<>();
  private final Map<String, RegionStoreException> failuresByMessage = new HashMap<>();
  private final CompletableFuture<BatchResult> result = new CompletableFuture<>();
  private int finishedCount;

  private BatchWrite(int rowCount) {
    this.rowCount = rowCount;
  }

  public static CompletableFuture<BatchResult> start(
      TableWriter writer, List<MutationSnapshot> mutations, CallerScope scope) {
    var batch = new BatchWrite(mutations.size());
    var sequencer = new RowSequencer(writer, batch, /* outlastsBacklog= */ false);
    for (int index = 0; index < mutations.size(); index++) {
      sequencer.add(mutations.get(index), index, scope);
    }
    batch.completeIfFinished();
    return batch.result;
  }

  /** Returns the result of a batch that the client did not admit. */
  public static BatchResult rejectAll(
      List<MutationSnapshot> mutations, RequestRefusedException rejection) {
    return new BatchResult(
        mutations.size(),
        IntStream.range(0, mutations.size())
            .mapToObj(index -> new RowFailure(index, mutations.get(index).key().clone(), rejection))
            .toList());
  }

  @Override
  public void handleOutcome(RowWrite write, @Nullable RegionStoreException failure) {
    if (failure != null) {
      failures.add(new RowFailure(write.index, write.key.clone(), deduplicateFailure(failure)));
    }
    finishedCount++;
    completeIfFinished();
  }

  /** The stack trace of an exception takes several times the heap of a small row. */
  private RegionStoreException deduplicateFailure(RegionStoreException failure) {
    RegionStoreException first =
        failuresByMessage.putIfAbsent(Failures.getMessage(failure), failure);
    return first != null && first.getCode() == failure.getCode() ? first : failure;
  }

  private void completeIfFinished() {
    if (finishedCount == rowCount) {
      failures.sort(Comparator.comparingLong(RowFailure::index));
      result.complete(new BatchResult(rowCount, List.copyOf(failures)));
    }
  }
}
