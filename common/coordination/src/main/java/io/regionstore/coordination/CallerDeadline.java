package io.regionstore.coordination;

import io.regionstore.rpc.CurrentCaller;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The deadline of the request that a handler has received. A pause or a slow read can outlast it,
 * and a write that starts afterwards could undo a later change by the same caller.
 */
public final class CallerDeadline {
  private final ProcessContext context;
  private final CurrentCaller caller;

  private CallerDeadline(ProcessContext context, CurrentCaller caller) {
    this.context = context;
    this.caller = caller;
  }

  /** Must be called before the handler returns. */
  public static CallerDeadline forCurrentCaller(ProcessContext context) {
    return new CallerDeadline(context, CurrentCaller.getCaller());
  }

  /** Throws {@code UNAVAILABLE} once the caller has stopped waiting. */
  public void checkNotExpired() {
    if (caller.isExpired(context.environment().getEventLoop().getMonotonicNanos())) {
      throw CurrentCaller.createExpiryError();
    }
  }

  /** Returns a view of the process's coordination store that starts no write after the deadline. */
  public CoordinationStore createStore() {
    CoordinationStore store = context.coordinationStore();
    return new CoordinationStore() {
      @Override
      public CompletableFuture<Optional<VersionedRecord>> read(String path) {
        return store.read(path);
      }

      @Override
      public CompletableFuture<List<Optional<VersionedRecord>>> readAll(List<String> paths) {
        return store.readAll(paths);
      }

      @Override
      public CompletableFuture<Boolean> create(String path, byte[] value) {
        return startWrite(() -> store.create(path, value));
      }

      @Override
      public CompletableFuture<Boolean> compareAndSet(
          String path, int expectedVersion, byte[] value) {
        return startWrite(() -> store.compareAndSet(path, expectedVersion, value));
      }

      @Override
      public CompletableFuture<Boolean> delete(String path, int expectedVersion) {
        return startWrite(() -> store.delete(path, expectedVersion));
      }

      @Override
      public CompletableFuture<List<String>> listChildren(String path) {
        return store.listChildren(path);
      }
    };
  }

  private CompletableFuture<Boolean> startWrite(Supplier<CompletableFuture<Boolean>> write) {
    return Futures.invoke(
        () -> {
          checkNotExpired();
          return write.get();
        });
  }
}
