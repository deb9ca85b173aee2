package io.regionstore.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Retention;
import io.regionstore.client.Table;
import io.regionstore.client.TableDefinition;
import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.rpc.LocalPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.apache.spark.sql.DataFrameReader;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.TestInstance;

/** A local cluster and a Spark session, both of which listen only on loopback. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SparkFixture {
  static final String FAMILY = "data";

  LocalCluster cluster;
  RegionStoreClient client;
  SparkSession spark;

  void startServices(Path directory, ClusterOptions clusterOptions, String sparkMaster)
      throws IOException {
    cluster = LocalCluster.openOrCreate(directory.resolve("cluster"));
    cluster.start(clusterOptions.setBasePort(LocalPorts.reserveBlock()));
    client =
        RegionStoreClient.connect(
            cluster.createClientOptions().withOperationTimeout(Duration.ofMinutes(2)));
    spark =
        SparkSession.builder()
            .master(sparkMaster)
            .config("spark.driver.bindAddress", "127.0.0.1")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.ui.enabled", false)
            .config("spark.local.dir", directory.resolve("spark").toString())
            .config("spark.sql.warehouse.dir", directory.resolve("warehouse").toString())
            .config("spark.sql.artifact.isolation.enabled", false)
            .config("spark.sql.session.timeZone", "UTC")
            .config("spark.sql.shuffle.partitions", 2)
            .config("spark.datasource.regionstore.seeds", cluster.formatSeeds())
            .getOrCreate();
    cluster
        .findAdminCredential()
        .ifPresent(
            path -> spark.conf().set("spark.datasource.regionstore.credential", path.toString()));
  }

  @AfterAll
  void stopServices() throws IOException {
    try (var _ = client;
        var _ = spark) {
      cluster.stop();
    }
  }

  /** The family keeps all versions, so that a repeated write with another timestamp is visible. */
  Table createTable(String name, String... splitKeys) {
    client
        .getAdmin()
        .createTable(
            TableDefinition.create(name).withFamily(FAMILY, Retention.KEEP_ALL),
            Arrays.stream(splitKeys).map(key -> key.getBytes(UTF_8)).toList());
    return client.getTable(name);
  }

  DataFrameReader createReader(String tableName) {
    return spark.read().format("regionstore").option("table", tableName);
  }

  static DataFrameWriter<?> createWriter(Dataset<?> rows, String tableName) {
    return rows.write().format("regionstore").option("table", tableName).mode("append");
  }
}
