package io.regionstore.metadata;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.protocol.SplitInTransition;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The records of the splits in transition. Every call makes one attempt and is idempotent. */
public final class SplitJournal {
  private static final String DIRECTORY = "/splits";

  private final CoordinationStore store;

  public SplitJournal(CoordinationStore store) {
    this.store = store;
  }

  public CompletableFuture<Void> add(SplitInTransition split) {
    return store.create(getPath(split), split.toByteArray()).thenAccept(_ -> {});
  }

  public CompletableFuture<Void> delete(SplitInTransition split) {
    return store.delete(getPath(split), CoordinationStore.ANY_VERSION).thenAccept(_ -> {});
  }

  public CompletableFuture<List<SplitInTransition>> list() {
    return store
        .listChildren(DIRECTORY)
        .thenCompose(names -> Futures.collectAll(names.stream().map(this::read).toList()))
        .thenApply(splits -> splits.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<SplitInTransition>> read(String name) {
    String path = DIRECTORY + "/" + name;
    return store
        .read(path)
        .thenApply(
            stored ->
                stored.map(
                    record ->
                        StoredMessages.parse(SplitInTransition.parser(), record.value(), path)));
  }

  private static String getPath(SplitInTransition split) {
    return DIRECTORY + "/" + split.getLowerDaughterId();
  }
}
