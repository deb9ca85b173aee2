package io.regionstore.regionserver;

import com.google.protobuf.BoolValue;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.metadata.MasterRegistry;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.CommitResponse;
import io.regionstore.region.commit.MetadataCommitter;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PendingFutures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Calls the active master, wherever it is now. Each call makes one attempt. */
public final class MasterConnection implements MetadataCommitter {
  /**
   * Above the round trip at which heartbeats count as missed, so that a server which the master
   * keeps alive can also commit. A call to a paused master ends sooner, with its successor's term.
   */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration MIN_LOOKUP_INTERVAL = Duration.ofMillis(100);

  private final Transport transport;
  private final EventLoop loop;
  private final MasterRegistry registry;
  private final PendingFutures pendingCalls = new PendingFutures();
  private long term;
  private @Nullable Address address;
  private CompletableFuture<Void> lookup = Futures.completedVoid();

  public MasterConnection(ProcessContext process) {
    transport = process.transport();
    loop = process.environment().getEventLoop();
    registry = new MasterRegistry(process.coordinationStore());
  }

  /** Takes note of a master, unless one with a higher term is known. */
  public void observeMaster(long masterTerm, String masterAddress) {
    if (masterTerm > term && !masterAddress.isEmpty()) {
      term = masterTerm;
      address = Address.parse(masterAddress);
      pendingCalls.failAll(
          new StoreException(ErrorCode.OUTCOME_UNKNOWN, "a master has claimed term " + masterTerm));
    }
  }

  /** Returns the address of the newest master that is known, or an empty string. */
  public String getMasterAddress() {
    return Objects.toString(address, "");
  }

  public <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request) {
    CompletableFuture<R> response =
        address == null
            ? Futures.fail(ErrorCode.UNAVAILABLE, "no active master is known")
            : pendingCalls.track(transport.call(address, method, request, CALL_TIMEOUT));
    return response.whenComplete(
        (value, failure) -> {
          if (failure != null && Futures.isTransient(failure)) {
            lookUpMaster();
          }
        });
  }

  @Override
  public CompletableFuture<CommitResponse> commit(CommitRequest request) {
    return call(ClusterMethods.COMMIT, request);
  }

  @Override
  public CompletableFuture<Void> probe() {
    return call(ClusterMethods.PROBE_MASTER, BoolValue.of(false)).thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Void> probeForTransition() {
    return call(ClusterMethods.PROBE_MASTER, BoolValue.of(true)).thenAccept(_ -> {});
  }

  private void lookUpMaster() {
    if (lookup.isDone()) {
      CompletableFuture<Void> read =
          registry
              .read()
              .thenAccept(
                  claim ->
                      claim.ifPresent(
                          master -> observeMaster(master.getTerm(), master.getAddress())));
      lookup = Futures.awaitEnd(read).thenCompose(_ -> Futures.sleep(loop, MIN_LOOKUP_INTERVAL));
    }
  }
}
