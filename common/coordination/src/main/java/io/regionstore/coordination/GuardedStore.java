package io.regionstore.coordination;

import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A {@link CoordinationStore} that passes each call to another through {@link #accessStore}. */
public abstract class GuardedStore implements CoordinationStore {
  private final CoordinationStore store;

  protected GuardedStore(CoordinationStore store) {
    this.store = store;
  }

  @Override
  public CompletableFuture<Optional<VersionedRecord>> read(String path) {
    return accessStore(() -> store.read(path));
  }

  @Override
  public CompletableFuture<List<Optional<VersionedRecord>>> readAll(List<String> paths) {
    return accessStore(() -> store.readAll(paths));
  }

  @Override
  public CompletableFuture<Boolean> create(String path, byte[] value) {
    return accessStore(() -> store.create(path, value));
  }

  @Override
  public CompletableFuture<Boolean> compareAndSet(String path, int expectedVersion, byte[] value) {
    return accessStore(() -> store.compareAndSet(path, expectedVersion, value));
  }

  @Override
  public CompletableFuture<Boolean> delete(String path, int expectedVersion) {
    return accessStore(() -> store.delete(path, expectedVersion));
  }

  @Override
  public CompletableFuture<List<String>> listChildren(String path) {
    return accessStore(() -> store.listChildren(path));
  }

  /** Runs {@code access} once its precondition holds. */
  protected abstract <T> CompletableFuture<T> accessStore(Supplier<CompletableFuture<T>> access);
}
