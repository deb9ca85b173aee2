package io.regionstore.faulttest.simulation.backup;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.backup.DirectoryStorage;
import io.regionstore.client.BackupInfo;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.PruneResult;
import io.regionstore.client.Retention;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.Limits;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Feature;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a backup holds, and what happens if its directory is damaged. */
class BackupTest extends BackupFixture {
  @Test
  void restoresRowsDefinitionAndSplitKeysInAnotherCluster() {
    script.await(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.AddFamily("other", Retention.keepVersions(2)))));
    script.put("e", "unflushed");
    expectedValues.add("unflushed");
    createBackup();
    script.put("f", "after the backup");
    ScriptedCluster target = startCluster(2);

    assertThat(restoreAndScan(target)).isEqualTo(expectedValues);

    assertThat(target.await(target.admin.describeTable(RESTORED)).families())
        .isEqualTo(script.await(script.admin.describeTable(TABLE)).families());
    assertThat(target.await(target.admin.listRegions(RESTORED)))
        .extracting(region -> new String(region.startKey(), UTF_8))
        .containsExactly("", "a", "b", "c", "d");
    assertThat(script.await(script.admin.listSnapshots())).isEmpty();
    assertThat(target.await(target.admin.listSnapshots())).isEmpty();
  }

  @Test
  void restoreRejectsBackupOfHigherFeatureLevel() throws IOException {
    int sourceLevel = Feature.SUPPORTED_LEVEL + 1;
    script.cluster.getActiveMaster().getProcess().getContext().features().raiseLevel(sourceLevel);
    createBackup();
    ScriptedCluster target = startCluster(2);

    target.assertRejected(
        target.admin.restoreBackup(directory, RESTORED, BackupOptions.DEFAULT),
        "requires feature level " + sourceLevel);

    assertThat(target.await(target.admin.listSnapshots())).isEmpty();
    assertThat(restoreAndScan(script)).isEqualTo(expectedValues);
    // The releases that check no level read only version 1.
    assertThat(
            ByteBuffer.wrap(Files.readAllBytes(directory.resolve("manifest-000001")))
                .getInt(Long.BYTES))
        .isEqualTo(2);
  }

  @Test
  void pruningFailsWhileRestoreReadsDirectory() throws IOException {
    createBackup();
    script.await(script.admin.compactTable(TABLE));
    createBackup();
    var restore =
        runPartially(
            options -> script.admin.restoreBackup(directory, RESTORED, options.withNumber(1)));

    assertFailure(
        script.admin.pruneBackups(directory, 1, BackupOptions.DEFAULT),
        ErrorCode.UNAVAILABLE,
        "reading from");

    awaitSlowOperation(restore);
    Path abandonedLock = Files.createFile(directory.resolve("reader-0000000000000001"));
    // As for a file of another user, unless the test runs as root.
    assertThat(abandonedLock.toFile().setReadOnly()).isTrue();
    assertThat(
            script
                .await(script.admin.pruneBackups(directory, 1, BackupOptions.DEFAULT))
                .removedBackupCount())
        .isEqualTo(1);
    assertThat(abandonedLock).doesNotExist();
    assertThat(directory).isDirectoryNotContaining("glob:**/reader-*");
  }

  /** The existing file has the mode that a umask of 077 gives a new one. */
  @Test
  void makesLockOfReaderReadableByAllUsers() throws IOException {
    String key = "reader-0000000000000001";
    Path file = Files.createFile(directory.resolve(key));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));

    new DirectoryStorage(directory).acquireLock(key, /* jobId= */ 1).close();

    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-r--r--"));
  }

  @Test
  void restoreKeepsRangeDeletes() {
    script.put("d1", "deleted");
    script.put("d2", "deleted");
    script.put("d3", expectedValues.getFirst());
    createBackup();
    script.await(script.table.deleteRange("d1", "d3"));
    script.put("d2", "rewritten");
    createBackup();
    expectedValues.addAll(List.of("rewritten", expectedValues.getFirst()));

    assertThat(restoreAndScan(script)).isEqualTo(expectedValues);
    script.await(script.admin.compactTable(RESTORED));
    assertThat(script.scanValues(RESTORED)).isEqualTo(expectedValues);
  }

  @Test
  void restoresSharedPartOfPackedFile() {
    Stream.of("e", "f", "g", "h").forEach(script::splitAt);
    Stream.of("e", "f", "g", "h1", "h2").forEach(key -> script.put(key, key));
    script.await(script.admin.flushTable(TABLE));
    // These regions stop referencing their store files, which leaves two gaps in the packed file.
    for (String key : List.of("e", "g")) {
      script.await(
          script.admin.compactRange(TABLE, key.getBytes(UTF_8), (key + "0").getBytes(UTF_8)));
    }
    script.splitAt("h2");
    createBackup();
    expectedValues.addAll(List.of("e", "f", "g", "h1", "h2"));

    assertThat(restoreAndScan(startCluster(2))).isEqualTo(expectedValues);
  }

  @Test
  void restoresMoreRegionsThanOneBatch() {
    int regionCount = BackupMethods.MAX_BATCH_REGION_COUNT + 1;
    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));
    script.await(
        script.admin.createTable(
            ScriptedCluster.defineTable(),
            IntStream.range(1, regionCount)
                .mapToObj(index -> ("key" + index).getBytes(UTF_8))
                .toList()));
    script.put("a", "first");
    script.put("z", "last");
    createBackup();

    assertThat(restoreAndScan(script)).containsExactly("first", "last");
    assertThat(script.await(script.admin.listRegions(RESTORED))).hasSize(regionCount);
  }

  @Test
  void copiesOnlyNewFilesAndKeepsEarlierBackups() {
    BackupInfo first = createBackup();
    script.put("e", "new");
    BackupInfo second = createBackup();

    assertThat(first.copiedBytes()).isEqualTo(first.sizeBytes());
    assertThat(second.copiedBytes()).isPositive().isEqualTo(second.sizeBytes() - first.sizeBytes());
    assertThat(script.await(verifyBackups())).extracting(BackupInfo::number).containsExactly(1, 2);
    assertThat(restoreAndScan(script)).endsWith("new");
    script.await(
        script.admin.restoreBackup(directory, "earlier", BackupOptions.DEFAULT.withNumber(1)));
    assertThat(script.scanValues("earlier")).isEqualTo(expectedValues);
  }

  @Test
  void pruningKeepsOnlyTheFilesOfTheNewestBackups() throws IOException {
    BackupInfo first = createBackup();
    script.await(script.admin.compactTable(TABLE));
    BackupInfo second = createBackup();
    Path foreignFile = Files.writeString(directory.resolve("files/notes.txt"), "text");

    PruneResult result =
        script.await(script.admin.pruneBackups(directory, 1, BackupOptions.DEFAULT));

    assertThat(result.removedBytes()).isEqualTo(first.sizeBytes());
    assertThat(listFiles(".store")).hasSize(second.fileCount());
    assertThat(foreignFile).exists();
    assertThat(script.await(verifyBackups())).extracting(BackupInfo::number).containsExactly(2);
    assertThat(restoreAndScan(script)).isEqualTo(expectedValues);
    script.assertRejected(
        script.admin.pruneBackups(directory, 0, BackupOptions.DEFAULT), "must be at least 1");
  }

  @Test
  void keepsFilesOfDifferentClustersApart() throws IOException {
    createBackup();
    ScriptedCluster other = startCluster(2);
    other.await(other.table.put("a", FAMILY, "q", "other cluster"));
    other.await(other.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));

    assertThat(listFiles(".store").stream().map(Path::getParent).distinct()).hasSize(2);
    assertThat(restoreAndScan(script)).containsExactly("other cluster");
  }

  @Test
  void throttlesTransferAndRejectsConcurrentBackup() {
    long startNanos = script.simulation.getNowNanos();
    CompletableFuture<BackupInfo> first =
        runPartially(options -> script.admin.createBackup(TABLE, directory, options));

    assertFailure(
        script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT),
        ErrorCode.UNAVAILABLE,
        "another backup is writing");

    long sizeBytes = awaitSlowOperation(first).sizeBytes();
    assertThat(Duration.ofNanos(script.simulation.getNowNanos() - startNanos).toSeconds())
        .isGreaterThanOrEqualTo(sizeBytes / SLOW.maxBytesPerSecond().orElseThrow() - 1);
    assertThat(createBackup().number()).isEqualTo(2);
  }

  @Test
  void failsIfDirectoryIsMovedDuringReadOfReusedFiles(@TempDir Path parent) throws IOException {
    createBackup();
    var backup = runPartially(options -> script.admin.createBackup(TABLE, directory, options));

    Files.move(directory, parent.resolve("moved"));

    assertFailure(backup, ErrorCode.UNAVAILABLE, "moved, unmounted or replaced");
    assertThat(listFiles("manifest-000002")).isEmpty();
  }

  /** As after a copy that was written while the directory was unmounted. */
  @Test
  void failsIfStoredCopyIsMissingAtCommit() throws IOException {
    var backup = runPartially(options -> script.admin.createBackup(TABLE, directory, options));

    Files.delete(listFiles(".store").getFirst());

    assertFailure(backup, ErrorCode.CORRUPTED, "is missing");
    assertThat(listFiles("manifest-000001")).isEmpty();
  }

  @Test
  void rejectsWrongTablesAndEmptyDirectory() {
    assertFailure(verifyBackups(), ErrorCode.NOT_FOUND, "holds no complete backup");
    createBackup();
    script.await(script.admin.createTable(TableDefinition.create("other").withFamily(FAMILY)));

    script.assertRejected(
        script.admin.createBackup("other", directory, BackupOptions.DEFAULT),
        "holds backups of table 'table'");
    script.assertRejected(
        script.admin.restoreBackup(directory, "other", BackupOptions.DEFAULT),
        "'other' already exists");
    assertThat(script.await(script.admin.listSnapshots())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "too short", "corrupt"})
  void damagedFileFailsRestoreUntilNextBackupReplacesIt(String defect) throws IOException {
    createBackup();
    Path file = listFiles(".store").getLast();
    long sizeBytes = Files.size(file);
    damageFile(file, defect);

    assertVerifyAndRestoreFail("'" + file + "' is " + defect);

    assertThat(createBackup().copiedBytes()).isEqualTo(sizeBytes);
    assertThat(script.await(verifyBackups())).hasSize(2);
  }

  @Test
  void nextBackupReplacesCorruptFileWithUnchangedModificationTime() throws IOException {
    createBackup();
    Path file = listFiles(".store").getLast();
    damageFile(file, "corrupt");
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));

    assertThat(createBackup().copiedBytes()).isEqualTo(Files.size(file));

    assertThat(restoreAndScan(script)).isEqualTo(expectedValues);
  }

  @Test
  void restoresBoundariesThatAreLongerThanAnyKey() {
    var source =
        new ScriptedCluster(
            2,
            ScriptedCluster.defineTable(),
            Map.of("region.flush-size", "16MiB", "storage.max-file-size", "64KiB"));
    for (int index = 0; index < 32; index++) {
      source.put(
          "%02d".formatted(index).repeat(Limits.MAX_KEY_BYTES / 2), expectedValues.get(index % 4));
    }
    source.await(source.admin.compactTable(TABLE));
    source.await(
        source.admin.alterTable(TABLE, List.of(new TableChange.SetMaxRegionSize(600 << 10))));
    source.simulation.runFor(Duration.ofSeconds(10));
    assertThat(source.listRegions())
        .anyMatch(region -> region.startKey().length > Limits.MAX_KEY_BYTES);
    source.await(source.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));

    assertThat(restoreAndScan(script)).isEqualTo(source.scanValues(TABLE)).hasSize(32);
  }

  @ParameterizedTest
  @ValueSource(strings = {"too short", "corrupt"})
  void damagedManifestDoesNotSelectEarlierBackup(String defect) throws IOException {
    createBackup();
    createBackup();
    damageFile(directory.resolve("manifest-000002"), defect);

    assertVerifyAndRestoreFail("manifest-000002' is corrupt");
  }

  private CompletableFuture<List<BackupInfo>> verifyBackups() {
    return script.admin.verifyBackups(directory, BackupOptions.DEFAULT);
  }

  private void assertVerifyAndRestoreFail(String expectedText) {
    assertFailure(verifyBackups(), ErrorCode.CORRUPTED, expectedText);
    assertFailure(
        script.admin.restoreBackup(directory, RESTORED, BackupOptions.DEFAULT),
        ErrorCode.CORRUPTED,
        expectedText);
    assertOnlyTables(TABLE);
  }

  private static void damageFile(Path file, String defect) throws IOException {
    byte[] content = Files.readAllBytes(file);
    switch (defect) {
      case "missing" -> Files.delete(file);
      case "too short" -> Files.write(file, Arrays.copyOf(content, content.length - 1));
      default -> {
        content[content.length / 2] ^= 1;
        Files.write(file, content);
      }
    }
  }
}
