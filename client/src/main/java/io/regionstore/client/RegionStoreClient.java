package io.regionstore.client;

import io.regionstore.client.internal.DefaultClient;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;

/**
 * A connection to one cluster. Thread-safe: an application needs one.
 *
 * <pre>{@code
 * try (var client = RegionStoreClient.connect("127.0.0.1:7400")) {
 *   client.getAdmin().createTable(TableDefinition.create("vehicles").withFamily("status"));
 *   Table table = client.getTable("vehicles");
 *   table.put("van-7", "status", "driver", "Kim");
 *   table.scan(Scan.forPrefix("van-")).forEach(System.out::println);
 * }
 * }</pre>
 *
 * <p>Connections open on first use, so an unreachable cluster or an unknown table fails the first
 * operation, not the call that returns the client or the table.
 */
public interface RegionStoreClient extends AutoCloseable {
  /** Returns a client with its own thread. {@code seeds} is {@code HOST:PORT,...}. */
  static RegionStoreClient connect(String seeds) {
    return connect(ClientOptions.forSeeds(seeds));
  }

  /** Returns a client with its own thread. */
  static RegionStoreClient connect(ClientOptions options) {
    NettyRuntime runtime =
        NettyRuntime.create("regionstore-client", 1, BackupOptions.MAX_PARALLELISM);
    if (options.credential() != null) {
      runtime.callWithTls(options.credential());
    }
    return new DefaultClient(
        runtime.getEnvironment(), runtime.getTransport(), options, runtime::close);
  }

  /**
   * Returns a client that runs on the event loop of {@code environment}. It has its own id and
   * location cache, and no thread. Closing it leaves {@code transport} open.
   */
  static RegionStoreClient create(
      Environment environment, Transport transport, ClientOptions options) {
    return new DefaultClient(environment, transport, options, () -> {});
  }

  Table getTable(String name);

  AsyncTable getAsyncTable(String name);

  Admin getAdmin();

  AsyncAdmin getAsyncAdmin();

  /**
   * Fails the outstanding operations, as rejected or with an unknown outcome, and all later ones.
   */
  @Override
  void close();
}
