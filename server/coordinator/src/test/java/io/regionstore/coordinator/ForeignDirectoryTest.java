package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.regionstore.coordination.CoordinatorMessages.DiskEpochRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForeignDirectoryTest extends EnsembleFixture {
  private static final long FOREIGN_DISK_EPOCH = 1_000_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsTheDirectoryOfAnotherCluster(boolean isOldRelease, @TempDir Path foreignRoot)
      throws IOException {
    Path foreignDirectory = createForeignDirectory(foreignRoot, isOldRelease);
    createCluster(ensemble, isOldRelease);
    ensemble.saveDisk(2);
    ensemble.wipeDisk(2);
    Files.move(foreignDirectory, ensemble.getDirectory(2));

    ensemble.startMembers(0, 1, 2);

    for (int index = 0; index < 3; index++) {
      ensemble.waitUntilUnready(index, "belong to different clusters");
    }
    assertThat(ensemble.readDiskEpochs(0).getKnownDiskEpochsList())
        .allMatch(diskEpoch -> diskEpoch < FOREIGN_DISK_EPOCH);
    ensemble.stopMembers(2);
    ensemble.restoreDisk(2);
    ensemble.startMembers(2);
    assertRecovered("/record");
  }

  @Test
  void admitsEmptyDiskThatFirstHeardFromForeignMember(@TempDir Path foreignRoot)
      throws IOException {
    Path foreignDirectory = createForeignDirectory(foreignRoot, /* isOldRelease= */ false);
    createCluster(ensemble, /* isOldRelease= */ false);
    ensemble.wipeDisk(1);
    ensemble.saveDisk(2);
    ensemble.wipeDisk(2);
    Files.move(foreignDirectory, ensemble.getDirectory(2));
    ensemble.startMembers(1, 2);
    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptions()
        .until(() -> ensemble.readDiskEpochs(1).getKnownDiskEpochs(0) == FOREIGN_DISK_EPOCH);

    ensemble.stopMembers(2);
    ensemble.restoreDisk(2);
    ensemble.startMembers(0, 2);

    assertRecovered("/record");
  }

  @Test
  void retiresNoDataOfAnotherCluster(@TempDir Path foreignRoot) throws IOException {
    Path foreignDirectory = createForeignDirectory(foreignRoot, /* isOldRelease= */ false);
    createCluster(ensemble, /* isOldRelease= */ false);
    Path dataDirectory = ensemble.getDirectory(2).resolve("zookeeper");
    PathUtils.deleteDirectory(dataDirectory);
    Files.move(foreignDirectory.resolve("zookeeper"), dataDirectory);
    ensemble.startMembers(0, 1, 2);

    ensemble.waitUntilUnready(2, "is of the wrong cluster");

    assertThat(ensemble.hasRetiredData(2)).isFalse();
    ensemble.stopMembers(2);
    PathUtils.deleteDirectory(dataDirectory);
    ensemble.startMembers(2);
    ensemble.waitUntilAllServe();
    assertThat(ensemble.hasRecord(2, "/record")).isTrue();
  }

  @Test
  void keepsDataWhenEveryDiskEpochFileIsRemoved() throws IOException {
    createCluster(ensemble, /* isOldRelease= */ false);
    for (int index = 0; index < 3; index++) {
      Files.delete(ensemble.getDirectory(index).resolve(DiskEpochFile.FILE_NAME));
    }

    ensemble.startMembers(0, 1, 2);

    assertRecovered("/record");
  }

  /** Returns the directory of member 2 of a cluster that has run for longer. */
  private static Path createForeignDirectory(Path root, boolean isOldRelease) throws IOException {
    try (var foreignEnsemble = new TestEnsemble(root, 3)) {
      createCluster(foreignEnsemble, isOldRelease);
      DiskEpochRecord record =
          foreignEnsemble.readDiskEpochs(2).toBuilder()
              .setDiskEpoch(FOREIGN_DISK_EPOCH)
              .clearKnownDiskEpochs()
              .addAllKnownDiskEpochs(Collections.nCopies(3, FOREIGN_DISK_EPOCH))
              .build();
      Path directory = foreignEnsemble.getDirectory(2);
      Files.write(directory.resolve(DiskEpochFile.FILE_NAME), DiskEpochFile.encodeRecord(record));
      return directory;
    }
  }

  /** Leaves all members stopped. */
  private static void createCluster(TestEnsemble members, boolean isOldRelease) throws IOException {
    members.startMembers(0, 1, 2);
    members.callUntilDefinite(store -> store.create("/record", new byte[0]));
    for (int index = 0; index < 3; index++) {
      members.waitUntilStored(index, record -> record.getIdentity().getClusterId() != 0);
    }
    members.stopMembers(0, 1, 2);
    for (int index = 0; isOldRelease && index < 3; index++) {
      members.downgradeDiskEpochs(index);
    }
  }
}
