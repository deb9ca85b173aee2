package io.regionstore.client;

import io.regionstore.client.TableWriter.OutcomeListener;
import io.regionstore.client.TableWriter.RowWrite;
import io.regionstore.runtime.ErrorCode;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the mutations of each key in order, by starting one only after the one before it has been
 * acknowledged. Sending them together would not do: a server may refuse one and apply the next.
 */
final class RowSequencer implements OutcomeListener {
  private final TableWriter writer;
  private final OutcomeListener listener;
  private final BooleanSupplier cancellation;
  private final Map<ByteBuffer, RowWrite> lastWritesByKey = new HashMap<>();

  RowSequencer(TableWriter writer, OutcomeListener listener, BooleanSupplier cancellation) {
    this.writer = writer;
    this.listener = listener;
    this.cancellation = cancellation;
  }

  void add(MutationSnapshot mutation, long index) {
    RowWrite write = writer.createWrite(mutation, index, this, cancellation);
    RowWrite predecessor = lastWritesByKey.put(ByteBuffer.wrap(write.key), write);
    if (predecessor == null) {
      write.start();
    } else {
      predecessor.successor = write;
    }
  }

  @Override
  public void handleOutcome(RowWrite write, @Nullable RegionStoreException failure) {
    RowWrite successor = write.successor;
    if (successor == null || failure != null) {
      lastWritesByKey.remove(ByteBuffer.wrap(write.key));
    }
    listener.handleOutcome(write, failure);
    if (successor == null) {
      return;
    }
    if (failure == null) {
      successor.start();
      return;
    }
    // Applying the successors would break the order if this write arrives late, or is repeated.
    var refusal =
        new RequestRefusedException(
            ErrorCode.UNAVAILABLE,
            "an earlier mutation of the same row failed: " + failure.getMessage(),
            failure);
    for (; successor != null; successor = successor.successor) {
      listener.handleOutcome(successor, refusal);
    }
  }
}
