package io.regionstore.importexport;

import static java.util.Objects.requireNonNull;

import io.regionstore.runtime.Futures;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The line numbers of the mutations whose outcome is open, by their index in the bulk writer. One
 * thread adds, and the client's event loop looks up; the writer's lock orders the two.
 */
final class LineIndex {
  private static final int CHUNK_LENGTH = 4096;

  private final Map<Long, long[]> chunksByNumber = new ConcurrentHashMap<>();
  private long mutationCount;

  /**
   * Records the line of the next mutation, before it is added to the writer.
   *
   * @param flusher completes when all earlier mutations have an outcome, which frees their entries
   */
  void addLine(long lineNumber, Supplier<CompletableFuture<Void>> flusher) {
    long chunkNumber = mutationCount / CHUNK_LENGTH;
    int offset = (int) (mutationCount++ % CHUNK_LENGTH);
    if (offset == 0 && chunkNumber > 0) {
      Futures.logFailure(
          flusher.get().thenRun(() -> chunksByNumber.remove(chunkNumber - 1)),
          "flushing an import");
    }
    chunksByNumber.computeIfAbsent(chunkNumber, _ -> new long[CHUNK_LENGTH])[offset] = lineNumber;
  }

  long getLineNumber(long mutationIndex) {
    return requireNonNull(chunksByNumber.get(mutationIndex / CHUNK_LENGTH))[
        (int) (mutationIndex % CHUNK_LENGTH)];
  }
}
