package io.regionstore.compare;

import com.datastax.oss.driver.api.core.CqlSession;
import io.regionstore.workload.StoreDriver;
import io.regionstore.workload.TableConnection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import javax.management.JMException;
import javax.management.ObjectName;
import javax.management.remote.JMXConnector;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;

/** The fleet's table on Cassandra: one partition per vehicle, clustered by descending time. */
final class CassandraDriver implements StoreDriver, AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final String KEYSPACE = "regionstore_bench";

  private final CassandraOptions options;
  private final CqlSession session;

  CassandraDriver(CassandraOptions options) {
    this.options = options;
    session =
        CqlSession.builder()
            .addContactPoints(
                options.nativePorts.stream()
                    .map(port -> new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
                    .toList())
            .withLocalDatacenter("datacenter1")
            .build();
  }

  @Override
  public void createTable(TableLayout layout) {
    session.execute(
        """
        CREATE KEYSPACE IF NOT EXISTS %s
        WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': 3}
        """
            .formatted(KEYSPACE));
    dropTable(layout.name());
    // Without read repair, a QUORUM read still returns every acknowledged QUORUM write.
    session.execute(
        """
        CREATE TABLE %s (vehicle bigint, time bigint, value blob, PRIMARY KEY (vehicle, time))
        WITH CLUSTERING ORDER BY (time DESC) AND default_time_to_live = %d AND read_repair = 'NONE'
        AND compaction = {'class': 'UnifiedCompactionStrategy', 'scaling_parameters': 'T8'}
        AND compression = {'class': 'LZ4Compressor', 'chunk_length_in_kb': 16}
        """
            .formatted(qualifyName(layout.name()), TableLayout.MAX_AGE.toSeconds()));
  }

  @Override
  public void dropTable(String tableName) {
    session.execute("DROP TABLE IF EXISTS " + qualifyName(tableName));
  }

  @Override
  public void flushTable(String tableName) {
    options.nativePorts.parallelStream().forEach(port -> flushReplica(port + 1, tableName));
  }

  @SuppressWarnings("BanJNDI") // Only JMX can flush, and the URL names the benchmark's own node.
  private static void flushReplica(int jmxPort, String tableName) {
    String url = "service:jmx:rmi:///jndi/rmi://%s:%d/jmxrmi".formatted(HOST, jmxPort);
    try (JMXConnector connector = JMXConnectorFactory.connect(new JMXServiceURL(url))) {
      connector
          .getMBeanServerConnection()
          .invoke(
              new ObjectName("org.apache.cassandra.db:type=StorageService"),
              "forceKeyspaceFlush",
              new Object[] {KEYSPACE, new String[] {tableName}},
              new String[] {String.class.getName(), String[].class.getName()});
    } catch (IOException | JMException exception) {
      throw new IllegalStateException(
          "the flush of table %s failed at %s".formatted(tableName, url), exception);
    }
  }

  @Override
  public void setMaxRegionSize(String tableName, long maxRegionSizeBytes) {
    throw createSplitError();
  }

  @Override
  public List<Region> listRegions(String tableName) {
    return List.of();
  }

  @Override
  public CompletableFuture<?> splitRegion(String tableName, Region region, byte[] splitKey) {
    throw createSplitError();
  }

  @Override
  public OptionalInt getGarbageFileCount() {
    return OptionalInt.empty();
  }

  @Override
  public TableConnection openConnection(String tableName) {
    return new CassandraConnection(session, qualifyName(tableName), options.maxRowsPerRequest);
  }

  @Override
  public void close() {
    session.close();
  }

  private static String qualifyName(String tableName) {
    return KEYSPACE + "." + tableName;
  }

  private static UnsupportedOperationException createSplitError() {
    return new UnsupportedOperationException("Cassandra has no regions; pass --no-splits");
  }
}
