package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.regionstore.client.ClientOptions;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.TableDefinition;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LocalPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each process listens on other ports than it advertises, and this test forwards between them. */
@Timeout(300)
class ListenAddressTest {
  private static final int LISTEN_PORT_OFFSET = 30;

  @TempDir Path directory;

  private final int basePort = LocalPorts.reserveBlock();
  private final List<Process> processes = new ArrayList<>();
  private final List<ServerSocket> forwarders = new ArrayList<>();
  private int nextPort = basePort;

  @AfterEach
  void stopProcesses() throws IOException {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    for (ServerSocket forwarder : forwarders) {
      forwarder.close();
    }
  }

  @Test
  void servesBehindPortForwarding() throws IOException {
    for (Role role : List.of(Role.COORDINATOR, Role.FILE_SERVER)) {
      for (int count = 0; count < 3; count++) {
        startProcess(role);
      }
    }
    startProcess(Role.REGION_SERVER);
    ClientOptions options = ClientOptions.forSeeds(List.of(startProcess(Role.MASTER)));

    try (var client = RegionStoreClient.connect(options)) {
      await()
          .atMost(Duration.ofMinutes(3))
          .ignoreExceptions()
          .untilAsserted(
              () ->
                  assertThat(client.getAdmin().listNodes())
                      .hasSize(8)
                      .allMatch(
                          node ->
                              node.state().equals("live")
                                  && Address.parse(node.address()).port() < nextPort));
      client.getAdmin().createTable(TableDefinition.create("counters").withFamily("f"));
      assertThat(client.getTable("counters").increment(new byte[1], "f", new byte[1], 7))
          .isEqualTo(7);
    }
  }

  /** Returns the advertised address. */
  private Address startProcess(Role role) throws IOException {
    int port = nextPort;
    for (int count = 0; count < role.getPortCount(); count++) {
      startForwarder(nextPort++);
    }
    Path file =
        Files.write(
            directory.resolve(port + ".properties"),
            List.of(
                "server.address=127.0.0.1:" + port,
                "server.listen-address=127.0.0.1:" + (port + LISTEN_PORT_OFFSET),
                "server.data-directory=" + port,
                "server.warmup-enabled=false",
                "file-server.failure-domain=" + port,
                "coordinators=127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d"
                    .formatted(basePort, basePort + 5, basePort + 10)));
    processes.add(
        new ProcessBuilder(
                LocalProcess.getJavaExecutable(),
                "-Xmx2g",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                LocalProcess.getAbsoluteClassPath(),
                ServerProcess.class.getName(),
                role.toString(),
                file.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(port + ".log").toFile())
            .start());
    return new Address("127.0.0.1", port);
  }

  private void startForwarder(int port) throws IOException {
    var forwarder = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
    forwarders.add(forwarder);
    startTask(
        () -> {
          while (true) {
            Socket caller = forwarder.accept();
            startTask(() -> forwardConnection(caller, port + LISTEN_PORT_OFFSET));
          }
        });
  }

  private static long forwardConnection(Socket caller, int targetPort) throws IOException {
    try (caller;
        var target = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
      startTask(() -> copyStream(caller, target));
      return copyStream(target, caller);
    }
  }

  private static long copyStream(Socket source, Socket target) throws IOException {
    try (target) {
      target.setTcpNoDelay(true);
      return source.getInputStream().transferTo(target.getOutputStream());
    }
  }

  /** The close of a socket ends {@code task} with an exception, which is ignored. */
  private static void startTask(Callable<Long> task) {
    Thread.startVirtualThread(new FutureTask<>(task));
  }
}
