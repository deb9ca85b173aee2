package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Phaser;
import java.util.stream.Stream;
import org.apache.zookeeper.server.ZooKeeperThread;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rename of a running member's data directory has the effect of a mount, and needs no root. */
class LateMountTest extends EnsembleFixture {
  private static final String DIRECTORY_ERROR = "no longer the directory that the coordinator";

  @Test
  void changesNoDiskThatIsMountedAfterTheStart() throws IOException {
    Map<Path, ByteBuffer> expectedContents = restartOnMountPoints();

    for (int index = 0; index < 3; index++) {
      exchangeDirectory(index, "mount-point", "disk");
    }

    assertDisksAreUnchanged(expectedContents);
  }

  /**
   * The file {@code generations} is the only one that no thread of ZooKeeper writes. The mounts are
   * simultaneous, because an earlier one would start an election, in which ZooKeeper writes.
   */
  @Test
  void changesNoDiskThatIsMountedBetweenCheckAndWrite() throws IOException {
    Map<Path, ByteBuffer> expectedContents = restartOnMountPoints();
    var barrier = new Phaser(3);

    for (int index : List.of(0, 1, 2)) {
      ensemble.setDiskHook(
          index,
          _ -> {
            if (!(Thread.currentThread() instanceof ZooKeeperThread)) {
              ensemble.setDiskHook(index, DiskHook.NONE);
              barrier.arriveAndAwaitAdvance();
              exchangeDirectory(index, "mount-point", "disk");
              barrier.arriveAndAwaitAdvance();
            }
          });
    }

    assertDisksAreUnchanged(expectedContents);
  }

  @ParameterizedTest
  @ValueSource(strings = {"setAcceptedEpoch", "setCurrentEpoch"})
  void changesNoDiskThatIsMountedDuringElection(String methodName) throws IOException {
    Map<Path, ByteBuffer> expectedContents = restartOnMountPoints();
    mountDiskTwoInMethod(methodName);

    ensemble.stopMembers(0, 1);
    ensemble.startMembers(0, 1);
    ensemble.waitUntilUnready(2, DIRECTORY_ERROR);

    assertThat(stopAndReadRealDisks()).isEqualTo(expectedContents);
    assertRealDisksHaveRecord();
  }

  /** ZooKeeper opens a new log file by its path. */
  @Test
  @Tag("expected-failure")
  void changesNoDiskThatIsMountedAtCreationOfLogFile() throws IOException {
    Map<Path, ByteBuffer> expectedContents = restartOnMountPoints();
    ensemble.getPeer(2).getFiles().rollLog();
    mountDiskTwoInMethod("append");

    createRecord("/later");
    ensemble.waitUntilUnready(2, DIRECTORY_ERROR);

    assertThat(stopAndReadRealDisks()).isNotEqualTo(expectedContents);
    assertRealDisksHaveRecord();
  }

  /** The mount follows the check of the directory, and precedes the write. */
  private void mountDiskTwoInMethod(String methodName) {
    ensemble.setDiskHook(
        2,
        _ -> {
          if (Stream.of(Thread.currentThread().getStackTrace())
              .anyMatch(frame -> frame.getMethodName().equals(methodName))) {
            ensemble.setDiskHook(2, DiskHook.NONE);
            exchangeDirectory(2, "mount-point", "disk");
          }
        });
  }

  private Map<Path, ByteBuffer> stopAndReadRealDisks() throws IOException {
    ensemble.stopMembers(0, 1, 2);
    exchangeDirectory(0, "mount-point", "disk");
    exchangeDirectory(1, "mount-point", "disk");
    return readAllFiles();
  }

  private void assertRealDisksHaveRecord() {
    ensemble.replaceClient();
    formEnsemble();
    assertThat(List.of(0, 1, 2)).allMatch(index -> ensemble.hasRecord(index, "/record"));
  }

  /** Returns the contents of the unmounted disks, which have the record {@code /record}. */
  private Map<Path, ByteBuffer> restartOnMountPoints() throws IOException {
    formEnsemble();
    createRecord("/record");
    assertRecovered("/record");
    ensemble.stopMembers(0, 1, 2);
    Map<Path, ByteBuffer> contentsByPath = readAllFiles();
    for (int index = 0; index < 3; index++) {
      Files.move(ensemble.getDirectory(index), getSiblingPath(index, "disk"));
    }
    ensemble.replaceClient();
    formEnsemble();
    // ZooKeeper creates its log file at the first transaction, which must precede the mounts.
    createRecord("/other");
    assertRecovered("/other");
    return contentsByPath;
  }

  private void assertDisksAreUnchanged(Map<Path, ByteBuffer> expectedContents) throws IOException {
    for (int index = 0; index < 3; index++) {
      ensemble.waitUntilUnready(index, DIRECTORY_ERROR);
    }
    assertNotServing(0, 1, 2);
    ensemble.stopMembers(0, 1, 2);
    Map<Path, ByteBuffer> contentsByPath = readAllFiles();
    assertThat(contentsByPath).isEqualTo(expectedContents);
    ensemble.replaceClient();
    ensemble.startMembers(0, 1, 2);
    assertRecovered("/record");
  }

  @Test
  void rejoinsWhenItsDiskIsMountedAgain() throws IOException {
    formEnsemble();
    Files.createDirectory(getSiblingPath(2, "mount-point"));

    exchangeDirectory(2, "disk", "mount-point");
    ensemble.waitUntilUnready(2, DIRECTORY_ERROR);
    createRecord("/record");
    assertNotServing(2);
    assertThat(ensemble.getDirectory(2)).isEmptyDirectory();
    exchangeDirectory(2, "mount-point", "disk");

    assertRecovered("/record");
  }

  private Map<Path, ByteBuffer> readAllFiles() throws IOException {
    var contentsByPath = new HashMap<Path, ByteBuffer>();
    for (int index = 0; index < 3; index++) {
      try (Stream<Path> paths = Files.walk(ensemble.getDirectory(index))) {
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          contentsByPath.put(file, ByteBuffer.wrap(Files.readAllBytes(file)));
        }
      }
    }
    return contentsByPath;
  }

  private void exchangeDirectory(int index, String oldSuffix, String newSuffix) throws IOException {
    Files.move(ensemble.getDirectory(index), getSiblingPath(index, oldSuffix));
    Files.move(getSiblingPath(index, newSuffix), ensemble.getDirectory(index));
  }

  private Path getSiblingPath(int index, String suffix) {
    return Path.of(ensemble.getDirectory(index) + "-" + suffix);
  }
}
