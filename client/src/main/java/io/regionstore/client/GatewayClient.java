package io.regionstore.client;

import io.regionstore.client.internal.DefaultClient;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The client of the Bigtable gateway, which reaches tables only on behalf of a caller. Applications
 * must not depend on it.
 */
public interface GatewayClient extends AutoCloseable {
  /** As {@link RegionStoreClient#create}. */
  static GatewayClient createClient(
      Environment environment, Transport transport, ClientOptions options) {
    return new DefaultClient(environment, transport, options, () -> {});
  }

  /** Returns a table to whose operations the servers apply the rights of {@code identity}. */
  AsyncTable getDelegatedTable(
      String name, CallerIdentity identity, WriteSheddingPolicy sheddingPolicy);

  /** As {@link #getDelegatedTable}, for administrative calls. */
  AsyncAdmin getDelegatedAdmin(CallerIdentity identity);

  /** Returns a reader with the deadline of {@code table}, which must belong to this client. */
  RowSetReader createRowSetReader(AsyncTable table);

  /**
   * As {@link #createRowSetReader}. It requests up to {@code maxPageCount} large pages at once, and
   * passes each to {@code admission} on arrival, also between two reads. A page that is not
   * admitted is discarded, and the next read requests it again.
   */
  ChangePageReader createChangePageReader(
      AsyncTable table, ChangeToken token, int maxPageCount, Predicate<ChangeStreamPage> admission);

  /**
   * As {@link #createRowSetReader}. Its reads fail unless the table has all {@code families}, and
   * {@code tableId} if that is not 0.
   */
  QueryReader createQueryReader(AsyncTable table, long tableId, Collection<String> families);

  /**
   * Fails with {@code PERMISSION_DENIED} if {@code identity} has no right at all, and with {@code
   * UNAVAILABLE} if no server responds within {@code timeout}. Called on the event loop.
   */
  CompletableFuture<Void> checkAnyRight(CallerIdentity identity, Duration timeout);

  /**
   * Returns the estimated heap of all outstanding operations. It includes cancelled ones until they
   * have left their queues.
   */
  long getPendingBytes();

  /**
   * Fetches the addresses of region servers, which later lookups use in place of the seeds.
   * Completes with whether it has received any.
   */
  CompletableFuture<Boolean> refreshServers();

  /**
   * Sends {@code heartbeat} once to the seeds and to the region servers of {@link #refreshServers},
   * which forward it to the coordinators. Called on the event loop.
   */
  List<CompletableFuture<ConfigurationRecord>> sendHeartbeat(NodeHeartbeat heartbeat);

  @Override
  void close();
}
