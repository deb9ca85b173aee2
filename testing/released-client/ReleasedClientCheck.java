import static java.nio.charset.StandardCharsets.UTF_8;

import io.regionstore.client.Admin;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.BulkWriter;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Retention;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Table;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Uses the client jar of a release against a cluster. See scripts/test-released-client. */
public final class ReleasedClientCheck {
  private static final String TABLE_NAME = "readings";
  private static final String FAMILY = "data";
  private static final List<String> KEYS =
      IntStream.range(0, 1000).mapToObj("%03d"::formatted).toList();

  private ReleasedClientCheck() {}

  /** Takes the seeds, a backup directory, and a Bash command that restarts the cluster. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    String seeds = arguments[0];
    // A new client has no cluster id yet, so each kind of call is the first of one client.
    runWithNewClient(seeds, client -> assertEquals(false, client.getAdmin().listNodes().isEmpty()));
    runWithNewClient(seeds, client -> createTable(client.getAdmin()));
    runWithNewClient(seeds, client -> writeRows(client.getTable(TABLE_NAME), "first"));
    try (var client = RegionStoreClient.connect(seeds)) {
      Table table = client.getTable(TABLE_NAME);
      checkRows(table, "first");
      assertEquals(2L, table.increment("counter", FAMILY, "count", 2));
      checkNanosecondsAreRejected(table);

      assertEquals(0, new ProcessBuilder("bash", "-c", arguments[2]).inheritIO().start().waitFor());

      writeRows(table, "second");
      assertEquals(5L, table.increment("counter", FAMILY, "count", 3));
      table.deletePrefix("counter");
      checkRows(table, "second");
    }
    runWithNewClient(seeds, client -> checkAdministration(client, Path.of(arguments[1])));
  }

  private static void createTable(Admin admin) {
    admin.createTable(
        TableDefinition.create(TABLE_NAME)
            .withFamily(FAMILY, Retention.keepFor(Duration.ofDays(100))),
        encodeKeys(List.of("1", "2", "3", "4", "5", "6", "7", "8", "9")));
  }

  private static void writeRows(Table table, String valuePrefix) {
    try (BulkWriter writer = table.newBulkWriter()) {
      for (String key : KEYS) {
        writer.add(RowMutation.create(key).setCell(FAMILY, "value", valuePrefix + key));
      }
    }
  }

  private static void checkRows(Table table, String valuePrefix) {
    List<String> expectedValues = KEYS.stream().map(key -> valuePrefix + key).toList();
    List<Scan> scans = KEYS.stream().map(Scan::forPrefix).toList();
    assertEquals(expectedValues, getValues(table.scanToStream(Scan.ALL)));
    assertEquals(expectedValues, getValues(table.scanAll(scans).stream().flatMap(List::stream)));
    assertEquals(
        expectedValues,
        getValues(table.getAll(encodeKeys(KEYS)).stream().flatMap(Optional::stream)));
    assertEquals((long) KEYS.size(), table.countRows(Scan.ALL));
  }

  private static void checkNanosecondsAreRejected(Table table) {
    try {
      table.mutate(RowMutation.create("000").setCell(FAMILY, "value", 1799222400000000000L, "x"));
    } catch (InvalidRequestException rejection) {
      assertEquals(true, rejection.getMessage().contains("probably in nanoseconds"));
      return;
    }
    throw new AssertionError("expected a rejection of the timestamp in nanoseconds");
  }

  private static void checkAdministration(RegionStoreClient client, Path backupDirectory) {
    Admin admin = client.getAdmin();
    admin.alterTable(
        TABLE_NAME, List.of(new TableChange.SetRetention(FAMILY, Retention.keepVersions(1))));
    admin.flushTable(TABLE_NAME);
    admin.splitRegion(TABLE_NAME, "55".getBytes(UTF_8));
    admin.compactTable(TABLE_NAME);
    List<RegionInfo> regions = admin.listRegions(TABLE_NAME);
    admin.mergeRegions(regions.get(0).id(), regions.get(1).id());
    admin.createSnapshot(TABLE_NAME, "snapshot");
    admin.cloneSnapshot("snapshot", "clone");
    admin.createBackup(TABLE_NAME, backupDirectory, BackupOptions.DEFAULT);
    assertEquals(1, admin.verifyBackups(backupDirectory, BackupOptions.DEFAULT).size());
    admin.restoreBackup(backupDirectory, "restored", BackupOptions.DEFAULT);
    admin.dropTable(TABLE_NAME);
    admin.undropTable(TABLE_NAME);

    for (String tableName : List.of(TABLE_NAME, "clone", "restored")) {
      checkRows(client.getTable(tableName), "second");
    }
    assertEquals(List.of(), admin.checkCluster().violations());
  }

  private static void runWithNewClient(String seeds, Consumer<RegionStoreClient> action) {
    try (var client = RegionStoreClient.connect(seeds)) {
      action.accept(client);
    }
  }

  private static List<byte[]> encodeKeys(List<String> keys) {
    return keys.stream().map(key -> key.getBytes(UTF_8)).toList();
  }

  private static List<String> getValues(Stream<Row> rows) {
    return rows.map(row -> row.getCell(FAMILY, "value").orElseThrow().getValueAsString()).toList();
  }

  private static void assertEquals(Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError("expected " + expected + ", got " + actual);
    }
  }
}
