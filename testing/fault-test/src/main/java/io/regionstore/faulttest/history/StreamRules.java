package io.regionstore.faulttest.history;

import static java.util.Objects.requireNonNull;

import io.regionstore.faulttest.history.Event.RowOperation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares the changes that a consumer has received, and a replica's rows, with the writes. */
final class StreamRules {
  private final List<String> violations = new ArrayList<>();

  private StreamRules() {}

  static List<String> findViolations(
      List<Event> events,
      Map<Integer, List<RowOperation>> operationsByKey,
      ExpiryRules expiryRules) {
    var rules = new StreamRules();
    if (History.selectEvents(events, Event.StreamEnd.class).isEmpty()) {
      return List.of();
    }
    Map<Integer, List<Event.StreamedChange>> changesByKey =
        History.selectEvents(events, Event.StreamedChange.class).stream()
            .collect(Collectors.groupingBy(Event.StreamedChange::key));
    var keys = new TreeSet<>(changesByKey.keySet());
    keys.addAll(operationsByKey.keySet());
    for (int key : keys) {
      rules.checkRow(
          changesByKey.getOrDefault(key, List.of()), operationsByKey.getOrDefault(key, List.of()));
    }
    History.selectEvents(events, Event.ReplicaRow.class).stream()
        .collect(Collectors.groupingBy(Event.ReplicaRow::key, TreeMap::new, Collectors.toList()))
        .forEach(
            (key, rows) ->
                rules.checkReplicaRows(
                    rows, changesByKey.getOrDefault(key, List.of()), expiryRules));
    return rules.violations;
  }

  /** Values, amounts and suffixes identify their writes. Deletes are equal, so they are counted. */
  private void checkRow(List<Event.StreamedChange> changes, List<RowOperation> operations) {
    Map<Action, List<RowOperation>> writesByEffect = new LinkedHashMap<>();
    for (RowOperation operation : operations) {
      Action effect = findEffect(operation.action());
      if (effect != null && operation.outcome() != Event.Outcome.REFUSED) {
        writesByEffect.computeIfAbsent(effect, _ -> new ArrayList<>()).add(operation);
      }
    }
    var countsByEffect = new HashMap<Action, Integer>();
    long latestStartNanos = Long.MIN_VALUE;
    for (Event.StreamedChange change : changes) {
      List<RowOperation> writes =
          writesByEffect.getOrDefault(change.action(), List.of()).stream()
              .filter(write -> write.time().startNanos() <= change.time().endNanos())
              .toList();
      if (countsByEffect.merge(change.action(), 1, Integer::sum) > writes.size()) {
        violations.add("STREAM: no further write explains " + change);
      } else if (writes.size() == 1) {
        RowOperation write = writes.getFirst();
        if (write.outcome() == Event.Outcome.ACKNOWLEDGED
            && write.time().endNanos() < latestStartNanos) {
          violations.add("STREAM: %s follows a write that started after its end".formatted(write));
        }
        latestStartNanos = Math.max(latestStartNanos, write.time().startNanos());
      }
    }
    writesByEffect.forEach(
        (effect, writes) -> {
          List<RowOperation> acknowledged =
              writes.stream()
                  .filter(write -> write.outcome() == Event.Outcome.ACKNOWLEDGED)
                  .toList();
          if (countsByEffect.getOrDefault(effect, 0) < acknowledged.size()) {
            violations.add("STREAM: the stream lacks one of " + acknowledged);
          }
        });
  }

  /** Returns what the stream shows of {@code action}, or null if it changes nothing. */
  private static @Nullable Action findEffect(Action action) {
    return switch (action) {
      case Action.Read _ -> null;
      case Action.CheckAndPut put ->
          Boolean.FALSE.equals(put.result()) ? null : new Action.Put(put.value());
      case Action.Increment increment -> new Action.Increment(increment.amount(), null);
      case Action.Append append -> new Action.Append(append.suffix(), null);
      case Action.Put _, Action.DeleteRow _, Action.DeleteColumns _ -> action;
    };
  }

  /** One client reads {@code rows} in turn, so they must also follow the order of the changes. */
  private void checkReplicaRows(
      List<Event.ReplicaRow> rows, List<Event.StreamedChange> changes, ExpiryRules expiryRules) {
    RowState state = RowState.ABSENT;
    Iterator<Event.StreamedChange> laterChanges = changes.iterator();
    for (Event.ReplicaRow row : rows) {
      if (expiryRules.hasWrongClocks(row.time())) {
        continue; // They can hide its versions.
      }
      while (!state.equals(row.state()) && laterChanges.hasNext()) {
        state = requireNonNull(laterChanges.next().action().applyTo(state));
      }
      if (!state.equals(row.state())) {
        violations.add("REPLICA: since the previous read, the source's row has never been " + row);
        return;
      }
    }
  }
}
