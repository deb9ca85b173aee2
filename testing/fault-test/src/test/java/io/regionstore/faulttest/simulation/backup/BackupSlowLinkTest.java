package io.regionstore.faulttest.simulation.backup;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.BackupInfo;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A backup and a restore whose client is behind a link of 1 Mbit/s. */
class BackupSlowLinkTest extends BackupFixture {
  private static final long LINK_NANOS_PER_BYTE = 8_000;

  /** Queues all bulk messages on one link. It extends no timeout. */
  private static final class SlowLinkTransport implements Transport {
    private final EventLoop loop;
    private final Transport delegate;
    private long linkFreeNanos;
    private long transferredBytes;

    SlowLinkTransport(EventLoop loop, Transport delegate) {
      this.loop = loop;
      this.delegate = delegate;
      this.linkFreeNanos = loop.getMonotonicNanos();
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
      if (method.trafficClass() != TrafficClass.BULK) {
        return delegate.call(address, method, request, timeout);
      }
      CompletableFuture<R> result =
          transferBytes(method.requestCodec().getEncodedBytes(request))
              .thenCompose(_ -> delegate.call(address, method, request, timeout))
              .thenCompose(
                  response ->
                      transferBytes(method.responseCodec().getEncodedBytes(response))
                          .thenApply(_ -> response));
      loop.schedule(
          timeout,
          () ->
              result.completeExceptionally(
                  new StoreException(ErrorCode.OUTCOME_UNKNOWN, "no response")));
      return result;
    }

    @Override
    public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      delegate.serve(method, handler);
    }

    private CompletableFuture<Void> transferBytes(int byteCount) {
      long nowNanos = loop.getMonotonicNanos();
      long delayNanos = Math.max(0, linkFreeNanos - nowNanos) + byteCount * LINK_NANOS_PER_BYTE;
      linkFreeNanos = nowNanos + delayNanos;
      transferredBytes += byteCount;
      return Futures.sleep(loop, Duration.ofNanos(delayNanos));
    }
  }

  @Test
  void transfersEachByteOnce() {
    var random = new Random(2);
    for (String key : List.of("e", "f", "g", "h", "i", "j", "k", "l")) {
      var value = new byte[1 << 20];
      random.nextBytes(value);
      expectedValues.add(Base64.getEncoder().encodeToString(value));
      script.splitAt(key);
      script.put(key, expectedValues.getLast());
      script.await(script.admin.flushTable(TABLE));
    }
    var context = script.cluster.startClientProcess("command").getContext();
    var link = new SlowLinkTransport(context.environment().getEventLoop(), context.transport());
    List<Address> seeds =
        script.cluster.getNodes(Node.Role.MASTER).stream().map(Node::getAddress).toList();
    AsyncAdmin admin =
        RegionStoreClient.create(context.environment(), link, ClientOptions.forSeeds(seeds))
            .getAsyncAdmin();

    BackupInfo backup =
        awaitSlowOperation(admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    awaitSlowOperation(admin.restoreBackup(directory, RESTORED, BackupOptions.DEFAULT));

    assertThat((double) link.transferredBytes / backup.sizeBytes()).isBetween(2.0, 2.1);
    assertThat(script.scanValues(RESTORED)).isEqualTo(expectedValues);
  }
}
