package io.regionstore.workload;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Records which positions have been sent and acknowledged. Thread-safe.
 *
 * <p>Each series allocates consecutive sequence numbers. The ledger stores the next number and the
 * exceptions: positions that are withheld (allocated but not sent), pending (in flight) or failed
 * (of unknown outcome). Every other allocated position is acknowledged, so memory does not grow
 * with the row count. State is in primitive arrays, which keeps the collector's pauses out of the
 * measured latencies.
 *
 * <p>A client's I/O thread only queues the outcome of a write, and the threads that send operations
 * apply it. A snapshot still reflects every outcome that was submitted before it was requested.
 */
final class Ledger {
  private static final int STRIPE_COUNT = 16_384;
  private static final int NO_SERIES = -1;
  private static final int[] NO_SEQUENCES = {};
  private static final BitSet NO_FAILURES = new BitSet(0);

  /** The state of one series at one instant. */
  record Snapshot(
      int nextSequence, int[] pendingSequences, int[] withheldSequences, BitSet failedSequences) {
    boolean isSent(int sequence) {
      return sequence < nextSequence
          && countInRange(withheldSequences, sequence, sequence + 1) == 0;
    }

    boolean isAcknowledged(int sequence) {
      return countAcknowledged(sequence, sequence + 1) == 1;
    }

    /** Counts the acknowledged sequence numbers in {@code [start, end)}. */
    int countAcknowledged(int start, int end) {
      return Math.max(0, Math.min(end, nextSequence) - start)
          - countInRange(pendingSequences, start, end)
          - countInRange(withheldSequences, start, end)
          - (start < Math.min(end, failedSequences.length())
              ? failedSequences.get(start, end).cardinality()
              : 0);
    }

    private static int countInRange(int[] sequences, int start, int end) {
      int count = 0;
      for (int sequence : sequences) {
        count += sequence >= start && sequence < end ? 1 : 0;
      }
      return count;
    }
  }

  /** The series with one remainder modulo {@code STRIPE_COUNT}. Guarded by its own monitor. */
  private static final class Stripe {
    final int[] nextSequences;
    final PositionSet pendingPositions = new PositionSet();
    final PositionSet withheldPositions = new PositionSet();

    /** An overload fails millions of rows, which a linear search could not keep up with. */
    final @Nullable BitSet[] failedSequences;

    Stripe(int seriesCount) {
      nextSequences = new int[seriesCount];
      failedSequences = new BitSet[seriesCount];
    }

    long allocatePosition(int series) {
      return Positions.pack(series, nextSequences[series / STRIPE_COUNT]++);
    }
  }

  /** A small unordered set. */
  private static final class PositionSet {
    private long[] positions = new long[4];
    private int size;

    void add(long position) {
      if (size == positions.length) {
        positions = Arrays.copyOf(positions, 2 * size);
      }
      positions[size++] = position;
    }

    boolean remove(long position) {
      for (int index = size - 1; index >= 0; index--) {
        if (positions[index] == position) {
          positions[index] = positions[--size];
          return true;
        }
      }
      return false;
    }

    int[] listSequences(int series) {
      int count = 0;
      for (int index = 0; index < size; index++) {
        count += Positions.getSeries(positions[index]) == series ? 1 : 0;
      }
      int[] sequences = count == 0 ? NO_SEQUENCES : new int[count];
      for (int index = 0; count > 0; index++) {
        if (Positions.getSeries(positions[index]) == series) {
          sequences[--count] = Positions.getSequence(positions[index]);
        }
      }
      return sequences;
    }
  }

  /** The outcome of one write. The thread that sets {@code isClaimed} applies and removes it. */
  private static final class Outcome {
    final long[] positions;
    final boolean isAcknowledged;
    final AtomicBoolean isClaimed = new AtomicBoolean();

    Outcome(long[] positions, boolean isAcknowledged) {
      this.positions = positions;
      this.isAcknowledged = isAcknowledged;
    }
  }

  private final int seriesCount;
  private final Queue<Outcome> unappliedOutcomes = new ConcurrentLinkedQueue<>();
  private final Stripe[] stripes = new Stripe[STRIPE_COUNT];

  Ledger(int seriesCount) {
    this.seriesCount = seriesCount;
    Arrays.setAll(stripes, index -> new Stripe(seriesCount / STRIPE_COUNT + 1));
  }

  int getSeriesCount() {
    return seriesCount;
  }

  /** Allocates the next position of {@code series}, which the caller is about to send. */
  long allocatePending(int series) {
    Stripe stripe = stripes[series % STRIPE_COUNT];
    synchronized (stripe) {
      long position = stripe.allocatePosition(series);
      stripe.pendingPositions.add(position);
      return position;
    }
  }

  /** Allocates the next position of {@code series}, which must be absent until it is released. */
  long allocateWithheld(int series) {
    Stripe stripe = stripes[series % STRIPE_COUNT];
    synchronized (stripe) {
      long position = stripe.allocatePosition(series);
      stripe.withheldPositions.add(position);
      return position;
    }
  }

  /** Makes {@code position} pending if it is withheld. */
  void releaseWithheld(long position) {
    Stripe stripe = stripes[Positions.getSeries(position) % STRIPE_COUNT];
    synchronized (stripe) {
      if (stripe.withheldPositions.remove(position)) {
        stripe.pendingPositions.add(position);
      }
    }
  }

  /** Queues the outcome of a write, in constant time and without a lock. */
  void submitOutcome(long[] positions, boolean isAcknowledged) {
    unappliedOutcomes.add(new Outcome(positions, isAcknowledged));
  }

  /** Applies the queued outcomes. A call before each write bounds the queue. */
  void applyOutcomes() {
    applyOutcomes(NO_SERIES);
  }

  /** Also applies the acknowledgements of {@code series} that another thread is still applying. */
  private void applyOutcomes(int series) {
    for (var iterator = unappliedOutcomes.iterator(); iterator.hasNext(); ) {
      Outcome outcome = iterator.next();
      if (outcome.isClaimed.compareAndSet(false, true)) {
        for (long position : outcome.positions) {
          if (outcome.isAcknowledged) {
            acknowledge(position);
          } else {
            recordFailure(position);
          }
        }
        iterator.remove();
      } else if (outcome.isAcknowledged) {
        for (long position : outcome.positions) {
          if (Positions.getSeries(position) == series) {
            acknowledge(position);
          }
        }
      }
    }
  }

  /** Records an acknowledgement. Idempotent. */
  void acknowledge(long position) {
    Stripe stripe = stripes[Positions.getSeries(position) % STRIPE_COUNT];
    synchronized (stripe) {
      if (!stripe.pendingPositions.remove(position)) {
        BitSet failedSequences =
            stripe.failedSequences[Positions.getSeries(position) / STRIPE_COUNT];
        if (failedSequences != null) {
          failedSequences.clear(Positions.getSequence(position));
        }
      }
    }
  }

  /** Records that a write failed. Its row may be present or absent, unless it is acknowledged. */
  private void recordFailure(long position) {
    Stripe stripe = stripes[Positions.getSeries(position) % STRIPE_COUNT];
    synchronized (stripe) {
      if (stripe.pendingPositions.remove(position)) {
        int index = Positions.getSeries(position) / STRIPE_COUNT;
        BitSet failedSequences =
            Objects.requireNonNullElseGet(stripe.failedSequences[index], BitSet::new);
        stripe.failedSequences[index] = failedSequences;
        failedSequences.set(Positions.getSequence(position));
      }
    }
  }

  Snapshot takeSnapshot(int series) {
    applyOutcomes(series);
    Stripe stripe = stripes[series % STRIPE_COUNT];
    synchronized (stripe) {
      BitSet failedSequences = stripe.failedSequences[series / STRIPE_COUNT];
      return new Snapshot(
          stripe.nextSequences[series / STRIPE_COUNT],
          stripe.pendingPositions.listSequences(series),
          stripe.withheldPositions.listSequences(series),
          failedSequences == null ? NO_FAILURES : (BitSet) failedSequences.clone());
    }
  }
}
