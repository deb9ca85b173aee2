package io.regionstore.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.regionstore.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The file that keeps a member out of every quorum after a {@link DivergenceException}, until an
 * operator deletes it. Otherwise the member would lag, and a leader's snapshot would replace its
 * data. The file operations block.
 */
record DivergenceMarker(Path path, DiskMonitor monitor) {
  void createFile(DivergenceException cause) throws IOException {
    DurableFiles.replaceFile(
        path, (cause.getMessage() + "\n").getBytes(UTF_8), monitor::checkDirectory);
  }

  boolean isPresent() {
    return Files.exists(path);
  }

  String describeState() {
    return ("its records pass their verification but differ from the leader's, so it keeps them."
            + " To discard them, start it with an empty directory. To let it vote again, delete %s")
        .formatted(path);
  }
}
