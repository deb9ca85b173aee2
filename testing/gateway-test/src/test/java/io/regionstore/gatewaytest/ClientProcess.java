package io.regionstore.gatewaytest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.regionstore.launcher.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A client program in a process of its own. Its environment holds only the variables that keep
 * Google's clients from contacting anything but the gateway.
 */
final class ClientProcess implements AutoCloseable {
  /** A system property that is {@code true} in a Java program which this class has started. */
  static final String ISOLATION_PROPERTY = "regionstore.isolated-client";

  static final Path REPOSITORY = Path.of("../..").toAbsolutePath().normalize();
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final Process process;
  private final Path outputFile;

  private ClientProcess(LocalCluster cluster, List<String> command) throws IOException {
    outputFile = Files.createTempFile(cluster.getDirectory(), "client", ".log");
    var builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
    Map<String, String> environment = builder.environment();
    environment.keySet().retainAll(Set.of("PATH"));
    environment.put("HOME", Files.createTempDirectory(cluster.getDirectory(), "home").toString());
    environment.put("BIGTABLE_EMULATOR_HOST", cluster.findGateway().orElseThrow().toString());
    environment.put("NO_GCE_CHECK", "true");
    environment.put("METADATA_SERVER_DETECTION", "none");
    environment.put("CBT_ENABLE_DIRECTPATH", "false");
    environment.put("GOOGLE_CLOUD_DISABLE_DIRECT_PATH", "true");
    environment.put("GOOGLE_CLOUD_PROJECT", GoogleClients.PROJECT);
    cluster
        .findAdminCredential()
        .ifPresent(
            directory -> environment.put(GoogleClients.CREDENTIAL_VARIABLE, directory.toString()));
    process = builder.start();
  }

  static ClientProcess startJava(LocalCluster cluster, Class<?> mainClass, String... arguments)
      throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"));
    command.addAll(
        List.of(
            "-Xmx1g",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-D" + ISOLATION_PROPERTY + "=true"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    command.addAll(List.of(arguments));
    return new ClientProcess(cluster, command);
  }

  /** {@code scriptPath} is relative to the repository. */
  static ClientProcess startNode(LocalCluster cluster, String scriptPath) throws IOException {
    return new ClientProcess(cluster, List.of("node", REPOSITORY.resolve(scriptPath).toString()));
  }

  /** Waits until the program has printed one more line that starts with {@code prefix}. */
  void awaitNextLine(String prefix) throws IOException {
    long lineCount = countLines(prefix);
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> countLines(prefix) > lineCount || !process.isAlive());
    assertThat(process.isAlive())
        .withFailMessage("the program has exited:%n%s", readOutput())
        .isTrue();
  }

  /** Closes the program's input, checks that it exits with status 0, and returns its output. */
  String awaitSuccess() throws IOException, InterruptedException {
    process.getOutputStream().close();
    boolean hasSucceeded = process.waitFor(TIMEOUT) && process.exitValue() == 0;
    String output = readOutput();
    assertThat(hasSucceeded)
        .withFailMessage("the program failed or timed out:%n%s", output)
        .isTrue();
    return output;
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  private long countLines(String prefix) throws IOException {
    return readOutput().lines().filter(line -> line.startsWith(prefix)).count();
  }

  private String readOutput() throws IOException {
    return new String(Files.readAllBytes(outputFile), StandardCharsets.UTF_8);
  }
}
