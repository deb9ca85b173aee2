package io.regionstore.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PolicyCopiesTest {
  private final Simulation simulation = new Simulation(1);

  /** A rename of the data directory has the effect of a mount, and needs no root. */
  @Test
  void writesOnlyToDirectoryOfItsStart(@TempDir Path root) throws IOException {
    Path dataDirectory = Files.createDirectory(root.resolve("data"));
    Path diskDirectory = Files.createDirectory(root.resolve("disk"));
    Files.writeString(diskDirectory.resolve("policy"), "original");
    var copies =
        new PolicyCopies(
            simulation.startProcess("coordinator").getContext().environment(), dataDirectory);
    simulation.runFor(Duration.ofSeconds(1));
    Path mountPoint = Files.move(dataDirectory, root.resolve("mount-point"));
    Files.move(diskDirectory, dataDirectory);

    writeCopy(copies);

    assertThat(dataDirectory.resolve("policy")).hasContent("original");
    assertThat(copies.awaitCopy(Policies.INITIAL)).isCompletedExceptionally();

    Files.move(dataDirectory, diskDirectory);
    Files.move(mountPoint, dataDirectory);
    writeCopy(copies);

    assertThat(copies.awaitCopy(Policies.INITIAL)).isCompletedWithValue(Policies.INITIAL);
  }

  private void writeCopy(PolicyCopies copies) {
    copies.writeCopy(Policies.INITIAL);
    simulation.runFor(Duration.ofSeconds(1));
  }
}
