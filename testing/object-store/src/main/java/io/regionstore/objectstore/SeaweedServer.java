package io.regionstore.objectstore;

import io.regionstore.rpc.LocalPorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A SeaweedFS process on loopback ports, with one bucket and one credential. */
public final class SeaweedServer implements AutoCloseable {
  public static final String BUCKET = "backups";
  public static final String ACCESS_KEY = "TESTACCESSKEY0123456";
  public static final String SECRET_KEY = "test-secret-key-0123456789";

  private static final Path PROGRAM = Path.of(System.getProperty("seaweedfs.program", "weed"));
  private static final List<String> SERVICES = List.of("s3", "filer", "master", "volume");
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final int basePort = LocalPorts.reservePorts(2 * SERVICES.size());
  private final Path directory;
  private final Process process;

  /** Returns once the server accepts requests. All its files are in {@code directory}. */
  public SeaweedServer(Path directory) throws IOException, InterruptedException {
    this.directory = directory;
    Files.writeString(getCredentialsFile(), formatCredentials(SECRET_KEY));
    Files.writeString(
        directory.resolve("identities.json"),
        """
        {"identities": [{"name": "test", "actions": ["Read", "Write", "List"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
            .formatted(ACCESS_KEY, SECRET_KEY));
    var command =
        new ArrayList<>(
            List.of(
                PROGRAM.toString(),
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.config=identities.json",
                "-s3.localSocket=s3.sock",
                "-s3.port.iceberg=0"));
    for (String service : SERVICES) {
      command.add("-%s.port=%d".formatted(service, getPort(service)));
      command.add("-%s.port.grpc=%d".formatted(service, getPort(service) + 1));
    }
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    waitUntilListening();
    createBucket();
  }

  /** Returns whether the tests that need the server run. CI skips none. */
  public static boolean isAvailable() {
    return System.getenv("CI") != null || Files.isExecutable(PROGRAM);
  }

  /** Returns the content of an AWS credentials file. */
  public static String formatCredentials(String secretKey) {
    return "[default]\naws_access_key_id = "
        + ACCESS_KEY
        + "\naws_secret_access_key = "
        + secretKey
        + "\n";
  }

  public String getEndpoint() {
    return "http://127.0.0.1:" + getPort("s3");
  }

  public Path getCredentialsFile() {
    return directory.resolve("credentials");
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private int getPort(String service) {
    return basePort + 2 * SERVICES.indexOf(service);
  }

  private void waitUntilListening() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!SERVICES.stream().map(this::getPort).allMatch(LocalPorts::isListening)) {
      if (process.waitFor(POLL_INTERVAL)
          || System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
        throw new IOException(
            "SeaweedFS did not start:\n" + Files.readString(directory.resolve("log")));
      }
    }
  }

  /** A bucket is a directory of the filer. */
  private void createBucket() throws IOException, InterruptedException {
    URI url = URI.create("http://127.0.0.1:%d/buckets/%s/".formatted(getPort("filer"), BUCKET));
    try (var client = HttpClient.newHttpClient()) {
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(url).POST(HttpRequest.BodyPublishers.noBody()).build(),
              HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 201) {
        throw new IOException("cannot create the bucket: " + response.body());
      }
    }
  }
}
