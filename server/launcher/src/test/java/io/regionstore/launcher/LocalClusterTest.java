package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.rpc.LocalPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts that fail, and stops that must not hit another process. */
class LocalClusterTest {
  private static final Duration PROCESS_TIMEOUT = Duration.ofMinutes(2);

  private final int basePort = LocalPorts.reserveBlock();
  private final ClusterOptions options = new ClusterOptions().setBasePort(basePort);
  private LocalCluster cluster;

  /** Stands in for a server that never serves, or for a master that fails at its start. */
  static final class IdleMain {
    public static void main(String[] arguments) throws InterruptedException {
      if (Boolean.getBoolean("fail-master") && arguments[0].equals("master")) {
        throw new IllegalStateException("injected start failure");
      }
      Thread.currentThread().join();
    }
  }

  /** Starts a cluster that never serves. Takes {@code DIRECTORY BASE_PORT}. */
  static final class StartMain {
    public static void main(String[] arguments) throws IOException {
      LocalCluster.openOrCreate(Path.of(arguments[0]))
          .start(
              new ClusterOptions()
                  .setBasePort(Integer.parseInt(arguments[1]))
                  .setMainClass(IdleMain.class)
                  .setJvmOptions(List.of("-Dinterrupted-start=true"))
                  .setStartTimeout(Duration.ofHours(1)));
    }
  }

  @BeforeEach
  void createCluster(@TempDir Path directory) throws IOException {
    cluster = LocalCluster.openOrCreate(directory);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.stop();
  }

  @Test
  void busyPortFailsBeforeAnythingIsStored() throws IOException {
    try (var socket = new ServerSocket(basePort + 32, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> cluster.start(options))
          .hasMessageContainingAll("coordinator-3", "port " + socket.getLocalPort(), "--base-port");
    }
    assertThatThrownBy(() -> LocalCluster.open(cluster.getDirectory()))
        .hasMessageContaining("there is no cluster");
  }

  @Test
  void earlyExitReportsCauseAndStopsOtherProcesses() {
    options.setMainClass(IdleMain.class).setJvmOptions(List.of("-Dfail-master=true"));
    assertThatThrownBy(() -> cluster.start(options))
        .hasMessageContainingAll("master-", "exited with status 1", "injected start failure");
    assertThat(cluster.listProcesses()).hasSize(12).noneMatch(ProcessStatus::isRunning);
    assertThat(cluster.getDirectory().resolve("cluster.properties"))
        .content()
        .doesNotContain("fail-master");
  }

  /** SIGINT takes the same path, but a JVM ignores it if it runs as a shell's background job. */
  @Test
  void sigtermDuringStartStopsLaunchedProcessesAndRestoresOptions() throws Exception {
    Path errorFile = cluster.getDirectory().resolve("starter.log");
    Process starter =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                StartMain.class.getName(),
                cluster.getDirectory().toString(),
                Integer.toString(basePort))
            .redirectError(errorFile.toFile())
            .start();
    try {
      Path firstPidFile = cluster.getDirectory().resolve("coordinator-3/server.pid");
      assertThat(Polling.waitUntil(PROCESS_TIMEOUT, () -> Files.exists(firstPidFile))).isTrue();
      starter.destroy();
      assertThat(starter.waitFor(PROCESS_TIMEOUT)).isTrue();
    } finally {
      starter.destroyForcibly();
    }
    assertThat(cluster.listProcesses()).hasSize(12).noneMatch(ProcessStatus::isRunning);
    assertThat(cluster.getDirectory().resolve("cluster.properties"))
        .content()
        .doesNotContain("interrupted-start");
    assertThat(errorFile).content().contains("Interrupted. Stopping the processes");
  }

  @Test
  void timeoutReportsUnmetConditionAndStopIgnoresReusedProcessId() throws IOException {
    options.setMainClass(IdleMain.class).setStartTimeout(Duration.ofMillis(1));
    assertThatThrownBy(() -> cluster.start(options))
        .hasMessageContaining("did not serve within 1 ms: master-1 does not listen");

    Process unrelatedProcess = new ProcessBuilder("sleep", "600").start();
    try {
      Files.writeString(
          cluster.getDirectory().resolve("master-1/server.pid"), unrelatedProcess.pid() + "\n");
      assertThat(cluster.stop()).isZero();
      assertThat(unrelatedProcess.isAlive()).isTrue();
    } finally {
      unrelatedProcess.destroyForcibly();
    }
  }
}
