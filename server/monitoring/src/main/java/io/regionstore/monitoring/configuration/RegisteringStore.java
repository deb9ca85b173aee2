package io.regionstore.monitoring.configuration;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.GuardedStore;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The coordination store of one shard of a master, region server or file server. Every access waits
 * until the process has registered its release and applied the configuration record. So a release
 * that is too old reads no other record. Confined to the event loop.
 */
public final class RegisteringStore extends GuardedStore {
  private final ConfigurationStore configurationStore;
  private final String nodeName;
  private final ConfigurationReplica replica;
  private CompletableFuture<Void> registration = Futures.completedVoid();
  private boolean isRegistered;

  public RegisteringStore(CoordinationStore store, String nodeName, ConfigurationReplica replica) {
    super(store);
    this.configurationStore = new ConfigurationStore(store);
    this.nodeName = nodeName;
    this.replica = replica;
  }

  /**
   * Reads the record again. The response to a heartbeat is only a reason to call this, because it
   * may come from another cluster. After a failure, the next heartbeat has such a response too.
   */
  public void refreshRecord() {
    var _ = registerProcess();
  }

  @Override
  protected <T> CompletableFuture<T> accessStore(Supplier<CompletableFuture<T>> access) {
    return isRegistered ? access.get() : registerProcess().thenCompose(_ -> access.get());
  }

  private CompletableFuture<Void> registerProcess() {
    if (registration.isDone()) {
      registration =
          configurationStore
              .registerNode(nodeName, replica.getRelease())
              .thenAccept(
                  record -> {
                    isRegistered = replica.applyRecord(record);
                    if (!isRegistered) {
                      throw new StoreException(
                          ErrorCode.UNAVAILABLE,
                          "this release does not support featureLevel=" + record.getFeatureLevel());
                    }
                  });
    }
    return registration;
  }
}
