package io.regionstore.faulttest.history;

import io.regionstore.faulttest.history.Event.Outcome;
import io.regionstore.faulttest.history.Event.RowOperation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Decides whether the operations on one row are linearizable.
 *
 * <p>It passes over calls and results in time order, and keeps every configuration that can explain
 * the results so far. An operation is linearized no earlier than a result requires, so the cost is
 * linear in the history's length and exponential only in the number of concurrent writes. A read is
 * linearized as soon as the state matches, which excludes no order because it changes nothing.
 */
final class RowLinearizer {
  private static final int REPORTED_OPERATION_COUNT = 8;

  /** A possible row content, and the slots of the open operations that it already includes. */
  private record Configuration(RowState state, BitSet linearizedSlots) {}

  private record Boundary(long nanos, boolean isResult, int operationIndex) {}

  // Each open operation has a slot. One with an unknown outcome keeps its slot forever.
  private final Map<Integer, RowOperation> openOperations = new TreeMap<>();
  private final BitSet usedSlots = new BitSet();
  private Set<Configuration> configurations =
      Set.of(new Configuration(RowState.ABSENT, new BitSet()));

  private final List<RowOperation> operations;
  private final ExpiryRules expiryRules;

  private RowLinearizer(List<RowOperation> operations, ExpiryRules expiryRules) {
    this.operations = operations;
    this.expiryRules = expiryRules;
  }

  /** Describes the first result that no order explains. The row is absent at the start. */
  static Optional<String> findViolation(List<RowOperation> operations, ExpiryRules expiryRules) {
    return new RowLinearizer(operations, expiryRules).replayOperations();
  }

  private Optional<String> replayOperations() {
    int[] slots = new int[operations.size()];
    for (Boundary boundary : listBoundaries(operations)) {
      int index = boundary.operationIndex();
      if (!boundary.isResult()) {
        slots[index] = usedSlots.nextClearBit(0);
        usedSlots.set(slots[index]);
        openOperations.put(slots[index], operations.get(index));
      } else if (!tryCloseSlot(slots[index])) {
        return Optional.of(describeViolation(operations.get(index)));
      }
    }
    return Optional.empty();
  }

  /** At equal times, calls precede results, so that such operations count as concurrent. */
  private static List<Boundary> listBoundaries(List<RowOperation> operations) {
    var boundaries = new ArrayList<Boundary>();
    for (int index = 0; index < operations.size(); index++) {
      RowOperation operation = operations.get(index);
      if (operation.outcome() != Outcome.REFUSED) {
        boundaries.add(new Boundary(operation.time().startNanos(), false, index));
      }
      if (operation.outcome() == Outcome.ACKNOWLEDGED) {
        boundaries.add(new Boundary(operation.time().endNanos(), true, index));
      }
    }
    boundaries.sort(Comparator.comparingLong(Boundary::nanos).thenComparing(Boundary::isResult));
    return boundaries;
  }

  /** Extends the configurations until they include {@code slot}. Returns false if none can. */
  private boolean tryCloseSlot(int slot) {
    var survivors = new LinkedHashSet<Configuration>();
    var visited = new HashSet<Configuration>();
    var queue = new ArrayDeque<>(configurations);
    while (!queue.isEmpty()) {
      Configuration current = linearizeReads(queue.remove());
      if (!visited.add(current)) {
        continue;
      }
      if (current.linearizedSlots().get(slot)) {
        survivors.add(new Configuration(current.state(), flipSlot(current, slot)));
        continue;
      }
      openOperations.forEach(
          (openSlot, operation) -> {
            if (!current.linearizedSlots().get(openSlot)) {
              RowState state = operation.action().applyTo(current.state());
              if (state != null) {
                queue.add(new Configuration(state, flipSlot(current, openSlot)));
              }
            }
          });
    }
    if (survivors.isEmpty()) {
      return false;
    }
    configurations = survivors;
    openOperations.remove(slot);
    usedSlots.clear(slot);
    return true;
  }

  private Configuration linearizeReads(Configuration configuration) {
    var slots = (BitSet) configuration.linearizedSlots().clone();
    openOperations.forEach(
        (slot, operation) -> {
          if (operation.action() instanceof Action.Read(RowState result)
              && matchesState(result, configuration.state(), operation.time())) {
            slots.set(slot);
          }
        });
    return new Configuration(configuration.state(), slots);
  }

  private boolean matchesState(RowState result, RowState state, Event.Interval readTime) {
    return result.equals(state)
        || (result.equals(
                new RowState(state.value(), result.versions(), state.counter(), state.text()))
            && ExpiryRules.explainsVersions(
                result.versions(),
                state.versions(),
                expiryRules.findExpirableValues(operations, readTime)));
  }

  private static BitSet flipSlot(Configuration configuration, int slot) {
    var slots = (BitSet) configuration.linearizedSlots().clone();
    slots.flip(slot);
    return slots;
  }

  private String describeViolation(RowOperation failed) {
    return "no order explains %s%n  possible states: %s%n  latest writes:%s"
        .formatted(
            failed,
            configurations.stream().map(Configuration::state).distinct().limit(4).toList(),
            operations.stream()
                .filter(operation -> !(operation.action() instanceof Action.Read))
                .filter(operation -> operation.time().startNanos() <= failed.time().endNanos())
                .sorted(Comparator.comparingLong(operation -> -operation.time().startNanos()))
                .limit(REPORTED_OPERATION_COUNT)
                .map(operation -> "\n    " + operation)
                .collect(Collectors.joining()));
  }
}
