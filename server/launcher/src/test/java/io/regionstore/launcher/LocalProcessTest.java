package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.rpc.LocalPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalProcessTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** The child exits once its parent has become {@code sleep}, which never reaps it. */
  private static final String ZOMBIE_SCRIPT =
      "until grep -q sleep /proc/$$/comm; do sleep 0.1; done & echo $!; exec sleep 600";

  @Test
  void countsUnreapedProcessAsExited() throws IOException {
    Process parent = new ProcessBuilder("sh", "-c", ZOMBIE_SCRIPT).start();
    try {
      String pid = parent.inputReader(StandardCharsets.UTF_8).readLine();
      ProcessHandle zombie = ProcessHandle.of(Long.parseLong(pid)).orElseThrow();

      assertThat(Polling.waitUntil(TIMEOUT, () -> LocalCluster.hasExited(zombie))).isTrue();
      assertThat(zombie.isAlive()).isTrue();
      assertThat(LocalCluster.hasExited(parent.toHandle())).isFalse();
    } finally {
      parent.destroyForcibly();
    }
  }

  /** A zombie, like a process with remaining threads, has an id and no command line. */
  @Test
  void waitsForPortOfExitingProcess(@TempDir Path directory) throws IOException {
    var definition = new ProcessDefinition(Role.MASTER, 1, LocalPorts.reserveBlock());
    var process = new LocalProcess(directory, definition);
    Process parent = new ProcessBuilder("sh", "-c", ZOMBIE_SCRIPT).start();
    try {
      String pid = parent.inputReader(StandardCharsets.UTF_8).readLine();
      ProcessHandle zombie = ProcessHandle.of(Long.parseLong(pid)).orElseThrow();
      assertThat(Polling.waitUntil(TIMEOUT, () -> zombie.info().commandLine().isEmpty())).isTrue();
      Path processDirectory = Files.createDirectory(directory.resolve(definition.getName()));
      Files.writeString(processDirectory.resolve("server.pid"), pid);

      CompletableFuture<Void> check;
      try (var _ = new ServerSocket(definition.port(), 1, InetAddress.getLoopbackAddress())) {
        check = CompletableFuture.runAsync(process::checkPortsAreFree);
        assertThat(Polling.waitUntil(Duration.ofSeconds(4), check::isDone)).isFalse();
      }

      assertThat(check).succeedsWithin(TIMEOUT);
    } finally {
      parent.destroyForcibly();
    }
  }
}
