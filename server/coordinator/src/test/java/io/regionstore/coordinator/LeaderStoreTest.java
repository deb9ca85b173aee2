package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class LeaderStoreTest extends EnsembleFixture {
  /** Sends no call before {@code release} has completed. */
  private record DelayingTransport(Transport transport, CompletableFuture<Void> release)
      implements Transport {
    @Override
    public <Q, R> CompletableFuture<R> call(
        Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
      return release.thenCompose(_ -> transport.call(address, method, request, timeout));
    }

    @Override
    public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      transport.serve(method, handler);
    }
  }

  /** Followers that have not responded may have elected another leader. */
  @Test
  void completesNoReadBeforeFollowersRespond() {
    // A slow test machine must not cause an election.
    ensemble.setSetting(CoordinatorSettings.FAILURE_TIMEOUT, "20s");
    formEnsemble();
    createRecord("/record");
    var release = new CompletableFuture<Void>();
    LeaderStore store =
        createLeaderStore(new DelayingTransport(ensemble.getClientTransport(), release));

    List<CompletableFuture<?>> reads =
        ensemble.call(
            _ ->
                CompletableFuture.completedFuture(
                    List.of(
                        store.read("/record"),
                        store.readAll(List.of("/record")),
                        store.listChildren("/record"))));
    createRecord("/later");

    assertThat(reads).noneMatch(CompletableFuture::isDone);
    ensemble.call(
        _ -> {
          release.complete(null);
          return Futures.awaitAll(reads);
        });
  }

  private LeaderStore createLeaderStore(Transport transport) {
    int leaderIndex = ensemble.findLeader();
    return new LeaderStore(
        ensemble.getClientEnvironment(),
        transport,
        new Ensemble(ensemble.getAddresses(), leaderIndex),
        ensemble.getPeer(leaderIndex).findLeaderServer().orElseThrow());
  }
}
