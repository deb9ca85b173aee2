package io.regionstore.bench;

import io.regionstore.client.Admin;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.FamilyDefinition;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Retention;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.workload.StoreDriver;
import io.regionstore.workload.TableConnection;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** Runs benchmarks on a regionstore cluster through the Java client. */
public final class RegionStoreDriver implements StoreDriver, AutoCloseable {
  /** The only family of a benchmark table, which also marks the table as safe to replace. */
  static final String FAMILY = "regionstore_bench";

  private final ClientOptions clientOptions;
  private final RegionStoreClient client;
  private final Admin admin;

  /** Connects to the cluster, and throws if it is unreachable. */
  public RegionStoreDriver(ClientOptions clientOptions) {
    this.clientOptions = clientOptions;
    client = RegionStoreClient.connect(clientOptions);
    admin = client.getAdmin();
  }

  @Override
  public void createTable(TableLayout layout) {
    for (TableDefinition table : admin.listTables()) {
      if (table.name().equals(layout.name())) {
        if (!table.families().stream()
            .map(FamilyDefinition::name)
            .toList()
            .equals(List.of(FAMILY))) {
          throw new StoreException(
              ErrorCode.ALREADY_EXISTS,
              "table %s exists and was not created by a benchmark; choose another name with --table"
                  .formatted(layout.name()));
        }
        admin.dropTable(layout.name());
      }
    }
    Retention retention =
        Retention.expireOnAny(Retention.keepVersions(1), Retention.keepFor(TableLayout.MAX_AGE));
    admin.createTable(
        TableDefinition.create(layout.name())
            .withFamily(FAMILY, retention)
            .withSeriesPrefixLength(layout.seriesPrefixLength()),
        layout.splitKeys());
  }

  @Override
  public void dropTable(String tableName) {
    admin.dropTable(tableName);
  }

  @Override
  public void flushTable(String tableName) {
    admin.flushTable(tableName);
  }

  @Override
  public void setMaxRegionSize(String tableName, long maxRegionSizeBytes) {
    admin.alterTable(tableName, List.of(new TableChange.SetMaxRegionSize(maxRegionSizeBytes)));
  }

  @Override
  public List<Region> listRegions(String tableName) {
    return admin.listRegions(tableName).stream()
        .map(
            region ->
                new Region(
                    Long.toString(region.id()),
                    region.startKey(),
                    region.endKey(),
                    region.sizeBytes(),
                    region.fileCount(),
                    region.referenceCount()))
        .toList();
  }

  @Override
  public CompletableFuture<?> splitRegion(String tableName, Region region, byte[] splitKey) {
    return client.getAsyncAdmin().splitRegion(tableName, splitKey);
  }

  @Override
  public OptionalInt getGarbageFileCount() {
    return OptionalInt.of(admin.getClusterStatus().garbageFileCount());
  }

  @Override
  public TableConnection openConnection(String tableName) {
    return new RegionStoreConnection(RegionStoreClient.connect(clientOptions), tableName);
  }

  @Override
  public void close() {
    client.close();
  }
}
