package io.regionstore.fileservice.disk;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.LocalFileCluster;
import io.regionstore.fileservice.LocalFileCluster.Client;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalDiskTest {
  @TempDir Path directory;

  @Test
  void rejectsDirectoryThatIsInUse() throws IOException {
    try (LocalDisk _ = LocalDisk.open(directory)) {
      assertThatThrownBy(() -> LocalDisk.open(directory)).hasMessageContaining("in use");
    }
    LocalDisk.open(directory).close();
  }

  @Test
  void rejectsPathThatIsNotDirectory() throws IOException {
    Path file = Files.createFile(directory.resolve("file"));

    assertThatThrownBy(() -> LocalDisk.open(file)).hasMessageContaining("cannot open");
  }

  /** A rename has the effect of a mount or a lazy unmount: the path names another directory. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsCallsWhilePathNamesAnotherDirectory(boolean hasLockFile) throws IOException {
    Path path = directory.resolve("data");
    try (LocalDisk disk = LocalDisk.open(path)) {
      Path original = Files.move(path, directory.resolve("original"));
      Files.createFile(Files.createDirectory(path).resolve("identity"));
      if (hasLockFile) {
        Files.copy(original.resolve("lock"), path.resolve("lock"), COPY_ATTRIBUTES);
      }

      assertThat(
              List.<ThrowingCallable>of(
                  () -> disk.createFile("reserve"),
                  () -> disk.openFile("identity").close(),
                  () -> disk.openFile("absent").close(),
                  () -> disk.renameFile("identity", "renamed"),
                  () -> disk.deleteFile("identity"),
                  disk::listFiles,
                  disk::syncDirectory,
                  disk::getFreeBytes))
          .allSatisfy(
              call ->
                  assertThatThrownBy(call)
                      .isExactlyInstanceOf(IOException.class)
                      .hasMessageContaining("is no longer the directory"));
      assertThat(path.resolve("reserve")).doesNotExist();
      assertThat(path.resolve("identity")).exists();

      Files.move(path, directory.resolve("other"));
      Files.move(original, path);
      disk.createFile("reserve");
      assertThat(disk.listFiles()).containsExactly("reserve");
    }
  }

  @Test
  void recoversFilesAfterAllServersRestartAtNewAddresses() throws IOException {
    byte[] content = createContent(1, 3_000_000);
    try (var cluster = new LocalFileCluster(directory)) {
      cluster.startServers(3);
      Client owner = cluster.startClient();
      FileWriter log = owner.run(() -> owner.files().createFile(FileKind.LOG_SEGMENT, 1));
      FileWriter storeFile = owner.run(() -> owner.files().createFile(FileKind.STORE_FILE, 1));
      for (FileWriter writer : List.of(log, storeFile)) {
        owner.run(() -> writer.append(content, 0, 100));
        owner.run(() -> writer.append(content, 100, content.length - 100));
      }
      owner.run(storeFile::seal);
      cluster.stopProcesses();
      cluster.startServers(3);

      Client reader = cluster.startClient();
      for (long fileId : List.of(log.getFileId(), storeFile.getFileId())) {
        assertThat(reader.run(() -> reader.files().fenceAndSeal(fileId))).isEqualTo(content.length);
        assertThat(reader.run(() -> reader.files().read(fileId, 0, content.length)))
            .isEqualTo(content);
        assertThat(reader.run(() -> reader.files().read(fileId, 50, 5000)))
            .isEqualTo(Arrays.copyOfRange(content, 50, 5050));
      }
    }
  }
}
