package io.regionstore.compare;

import io.regionstore.workload.StoreDriver;
import io.regionstore.workload.TableConnection;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.RegionMetrics;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.Size;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AsyncAdmin;
import org.apache.hadoop.hbase.client.AsyncConnection;
import org.apache.hadoop.hbase.client.ClusterConnection;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.io.compress.Compression;
import org.apache.hadoop.hbase.io.encoding.DataBlockEncoding;
import org.apache.hadoop.hbase.regionserver.BloomType;
import org.apache.hadoop.hbase.shaded.protobuf.RequestConverter;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hbase.thirdparty.com.google.protobuf.ServiceException;

/**
 * Runs benchmarks on the HBase cluster that {@code hbase-site.xml} on the class path names.
 *
 * <p>HBase does not count references, so a region reports one as long as it cannot split.
 */
final class HBaseDriver implements StoreDriver, AutoCloseable {
  /** One byte, since HBase stores the family with every cell. */
  static final byte[] FAMILY = {'b'};

  private static final String MARKER_ATTRIBUTE = "regionstore.bench";
  private static final int BLOCK_SIZE_BYTES = 16 << 10;

  /** Region metrics cost the servers more than the region list does, so they are polled less. */
  private static final long METRICS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Configuration configuration = HBaseConfiguration.create();
  private final HBaseTuning tuning;
  private final AsyncConnection connection;
  private final AsyncAdmin admin;
  private final ClusterConnection blockingConnection;
  private volatile KeyOrder keyOrder = KeyOrder.UNCHANGED;

  // Guarded by this.
  private final Map<String, RegionMetrics> metricsByRegionName = new HashMap<>();
  private final Set<String> splittableRegionNames = new HashSet<>();
  private long metricsNanos = System.nanoTime() - METRICS_INTERVAL_NANOS;

  HBaseDriver(HBaseTuning tuning) throws IOException {
    this.tuning = tuning;
    connection = ConnectionFactory.createAsyncConnection(configuration).join();
    admin = connection.getAdminBuilder().setRetryPause(10, TimeUnit.MILLISECONDS).build();
    blockingConnection = (ClusterConnection) ConnectionFactory.createConnection(configuration);
  }

  @Override
  public void createTable(TableLayout layout) {
    TableName name = TableName.valueOf(layout.name());
    admin.balancerSwitch(false).join();
    if (admin.tableExists(name).join()) {
      if (admin.getDescriptor(name).join().getValue(MARKER_ATTRIBUTE) == null) {
        throw new IllegalArgumentException(
            "table %s exists and was not created by a benchmark".formatted(name));
      }
      dropTable(layout.name());
    }
    var family =
        ColumnFamilyDescriptorBuilder.newBuilder(FAMILY)
            .setTimeToLive((int) TableLayout.MAX_AGE.toSeconds())
            .setCompressionType(Compression.Algorithm.SNAPPY)
            .setDataBlockEncoding(DataBlockEncoding.ROW_INDEX_V1)
            .setBlocksize(BLOCK_SIZE_BYTES);
    if (layout.seriesPrefixLength() > 0) {
      family
          .setBloomFilterType(BloomType.ROWPREFIX_FIXED_LENGTH)
          .setConfiguration(
              "RowPrefixBloomFilter.prefix_length", Integer.toString(layout.seriesPrefixLength()));
    }
    keyOrder =
        layout.seriesPrefixLength() > 0 && !tuning.usesReverseScans
            ? KeyOrder.INVERTED
            : KeyOrder.UNCHANGED;
    var table =
        TableDescriptorBuilder.newBuilder(name)
            .setValue(MARKER_ATTRIBUTE, "true")
            .setColumnFamily(family.build())
            .build();
    byte[][] splitKeys =
        layout.splitKeys().stream()
            .map(keyOrder::convertBound)
            .sorted(Arrays::compareUnsigned)
            .toArray(byte[][]::new);
    (splitKeys.length == 0 ? admin.createTable(table) : admin.createTable(table, splitKeys)).join();
  }

  @Override
  public void dropTable(String tableName) {
    admin.disableTable(TableName.valueOf(tableName)).join();
    admin.deleteTable(TableName.valueOf(tableName)).join();
  }

  @Override
  public void flushTable(String tableName) {
    admin.flush(TableName.valueOf(tableName)).join();
  }

  @Override
  public void setMaxRegionSize(String tableName, long maxRegionSizeBytes) {
    var table = admin.getDescriptor(TableName.valueOf(tableName)).join();
    admin
        .modifyTable(
            TableDescriptorBuilder.newBuilder(table).setMaxFileSize(maxRegionSizeBytes).build())
        .join();
  }

  @Override
  public synchronized List<Region> listRegions(String tableName) {
    TableName name = TableName.valueOf(tableName);
    List<HRegionLocation> locations =
        connection.getRegionLocator(name).getAllRegionLocations().join();
    if (System.nanoTime() - metricsNanos >= METRICS_INTERVAL_NANOS) {
      metricsNanos = System.nanoTime();
      refreshMetrics(name, locations);
    }
    List<Region> regions =
        locations.stream()
            .map(location -> convertRegion(location.getRegion()))
            .sorted(Comparator.comparing(Region::startKey, Arrays::compareUnsigned))
            .toList();
    // A scan of hbase:meta is no snapshot, and can see part of a split.
    for (int index = 0; index < regions.size(); index++) {
      if (!Arrays.equals(
          regions.get(index).endKey(), regions.get((index + 1) % regions.size()).startKey())) {
        throw new IllegalStateException(
            "the regions of %s changed while they were listed".formatted(name));
      }
    }
    return regions;
  }

  private void refreshMetrics(TableName name, List<HRegionLocation> locations) {
    metricsByRegionName.clear();
    for (ServerName server : admin.getRegionServers().join()) {
      for (RegionMetrics metrics : admin.getRegionMetrics(server, name).join()) {
        metricsByRegionName.put(Bytes.toStringBinary(metrics.getRegionName()), metrics);
      }
    }
    for (HRegionLocation location : locations) {
      String regionName = Bytes.toStringBinary(location.getRegion().getRegionName());
      if (!splittableRegionNames.contains(regionName) && isSplittable(location)) {
        splittableRegionNames.add(regionName);
      }
    }
  }

  private boolean isSplittable(HRegionLocation location) {
    var request = RequestConverter.buildGetRegionInfoRequest(location.getRegion().getRegionName());
    try {
      return location.getServerName() != null
          && blockingConnection
              .getAdmin(location.getServerName())
              .getRegionInfo(null, request)
              .getSplittable();
    } catch (IOException | ServiceException exception) {
      return false; // The region is not open.
    }
  }

  private Region convertRegion(RegionInfo region) {
    String regionName = Bytes.toStringBinary(region.getRegionName());
    RegionMetrics metrics = metricsByRegionName.get(regionName);
    KeyOrder.Range range = keyOrder.convertRange(region.getStartKey(), region.getEndKey());
    return new Region(
        regionName,
        range.startKey(),
        range.endKey(),
        metrics == null ? 0 : (long) metrics.getStoreFileSize().get(Size.Unit.BYTE),
        metrics == null ? 0 : metrics.getStoreFileCount(),
        splittableRegionNames.contains(regionName) ? 0 : 1);
  }

  @Override
  public CompletableFuture<?> splitRegion(String tableName, Region region, byte[] splitKey) {
    return admin.splitRegion(Bytes.toBytesBinary(region.id()), keyOrder.convertBound(splitKey));
  }

  @Override
  public OptionalInt getGarbageFileCount() {
    return OptionalInt.empty();
  }

  @Override
  public TableConnection openConnection(String tableName) {
    return new HBaseConnection(
        ConnectionFactory.createAsyncConnection(configuration).join(),
        TableName.valueOf(tableName),
        keyOrder,
        tuning.partitionCount);
  }

  @Override
  public void close() throws IOException {
    blockingConnection.close();
    connection.close();
  }
}
