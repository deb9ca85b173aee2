package io.regionstore.runtime;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cause of a failed check tells whether another disk has replaced the directory. */
class DirectoryIdentityTest {
  @TempDir private Path root;
  private Path directory;
  private DirectoryIdentity identity;

  @BeforeEach
  void createDirectory() throws IOException {
    directory = Files.createDirectories(root.resolve("disk/data"));
    identity =
        DirectoryIdentity.readIdentity(directory, Files.createFile(directory.resolve("lock")));
  }

  @Test
  void reportsEmptyDiskThatLacksDirectory() throws IOException {
    Files.move(root.resolve("disk"), root.resolve("removed"));
    Files.createDirectory(root.resolve("disk"));

    assertThatThrownBy(() -> identity.checkDirectory("server"))
        .hasCauseInstanceOf(NoSuchFileException.class);
  }

  /** As after the removal of a blank mount on which the server has restarted. */
  @Test
  void reportsOtherDiskThatHasItsOwnMarker() throws IOException {
    Files.move(root.resolve("disk"), root.resolve("removed"));
    Files.createFile(Files.createDirectories(directory).resolve("lock"));

    assertThatThrownBy(() -> identity.checkDirectory("server"))
        .hasCauseInstanceOf(NoSuchFileException.class);
  }

  @Test
  void reportsNoEmptyDiskIfDirectoryWasRenamed() throws IOException {
    Files.move(directory, directory.resolveSibling("renamed"));

    assertThatThrownBy(() -> identity.checkDirectory("server")).hasNoCause();
  }
}
