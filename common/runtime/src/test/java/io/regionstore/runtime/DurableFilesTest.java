package io.regionstore.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Observes the syncs through the JDK's flight recorder. */
class DurableFilesTest {
  private final Recording recording = new Recording();
  private Path root;

  @BeforeEach
  void startRecording(@TempDir Path directory) throws IOException {
    root = directory.toRealPath();
    recording.enable("jdk.FileForce").withoutThreshold();
    recording.start();
  }

  @AfterEach
  void closeRecording() {
    recording.close();
  }

  @Test
  void syncsAncestorsOfDirectoryThatAlreadyExists() throws IOException {
    Path directory = Files.createDirectories(root.resolve("server/data"));

    DurableFiles.createDirectories(directory);

    assertThat(listSyncedPaths()).startsWith(root.resolve("server"), root);
  }

  @Test
  void syncsContentAndThenNameOfReplacedFile() throws IOException {
    Path file = Files.writeString(root.resolve("file"), "old");
    Path temporaryFile = Files.writeString(root.resolve("file.tmp"), "left by a crash");

    DurableFiles.replaceFile(file, "new".getBytes(UTF_8));

    assertThat(file).hasContent("new");
    assertThat(listSyncedPaths()).containsExactly(temporaryFile, root);
  }

  private List<Path> listSyncedPaths() throws IOException {
    recording.stop();
    Path recordingFile = root.resolve("recording.jfr");
    recording.dump(recordingFile);
    return RecordingFile.readAllEvents(recordingFile).stream()
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path")))
        .toList();
  }
}
