package io.regionstore.launcher;

import io.regionstore.client.RegionStoreClient;
import io.regionstore.rpc.Credential;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Restarts the processes of a local cluster one at a time: coordinators, file servers, standby
 * masters, the active master, region servers and gateways. A failure ends it before the next stop.
 * Its methods block.
 */
public final class RollingRestart {
  /** The steps that depend on the release that the cluster runs. */
  public interface Steps {
    void waitUntilSafeToStop(String name) throws IOException;

    void startProcess(String name) throws IOException;
  }

  private static final List<Role> ROLE_ORDER =
      List.of(Role.COORDINATOR, Role.FILE_SERVER, Role.MASTER, Role.REGION_SERVER, Role.GATEWAY);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final LocalCluster cluster;
  private final Duration stepTimeout;
  private final Consumer<String> progressListener;

  /** {@code stepTimeout} bounds each wait: before a stop, for the exit, and for readiness. */
  public RollingRestart(
      LocalCluster cluster, Duration stepTimeout, Consumer<String> progressListener) {
    this.cluster = cluster;
    this.stepTimeout = stepTimeout;
    this.progressListener = progressListener;
  }

  /** Restarts every process with this JVM's build. */
  public void restartProcesses() throws IOException {
    restartProcesses(new OwnReleaseSteps());
  }

  /** First starts the processes that are not running, and does not restart those. */
  public void restartProcesses(Steps steps) throws IOException {
    List<ProcessStatus> processes = cluster.listProcesses();
    List<ProcessStatus> runningProcesses =
        processes.stream().filter(ProcessStatus::isRunning).toList();
    List<ProcessStatus> stoppedProcesses =
        processes.stream().filter(process -> !process.isRunning()).toList();
    StoreException.checkArgument(
        !runningProcesses.isEmpty(),
        "the cluster in %s is not running: use 'regionstore cluster start'"
            .formatted(cluster.getDirectory()));
    try (HttpClient httpClient = createHttpClient()) {
      for (ProcessStatus process : stoppedProcesses) {
        progressListener.accept("Starting " + process.name());
        steps.startProcess(process.name());
      }
      for (ProcessStatus process : stoppedProcesses) {
        waitUntilReady(httpClient, process);
      }
      for (ProcessStatus process : sortProcesses(runningProcesses)) {
        steps.waitUntilSafeToStop(process.name());
        progressListener.accept("Restarting " + process.name());
        stopProcess(process.name());
        steps.startProcess(process.name());
        waitUntilReady(httpClient, process);
      }
    }
  }

  private HttpClient createHttpClient() {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    cluster
        .findAdminCredential()
        .map(Credential::load)
        .ifPresent(
            credential ->
                builder.sslContext(credential.buildJdkContext(credential::configureClient)));
    return builder.build();
  }

  private List<ProcessStatus> sortProcesses(List<ProcessStatus> processes) {
    try (var client = RegionStoreClient.connect(cluster.createClientOptions())) {
      String activeMasterName = client.getAdmin().getClusterStatus().masterName();
      return processes.stream()
          .sorted(
              Comparator.comparingInt((ProcessStatus process) -> ROLE_ORDER.indexOf(process.role()))
                  .thenComparing(process -> process.name().equals(activeMasterName)))
          .toList();
    }
  }

  private void stopProcess(String name) throws IOException {
    cluster.signalProcess(name, Signal.TERM);
    if (!Polling.waitUntil(stepTimeout, () -> !cluster.getProcessStatus(name).isRunning())) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "%s is still running %d ms after SIGTERM".formatted(name, stepTimeout.toMillis()));
    }
  }

  private void waitUntilReady(HttpClient httpClient, ProcessStatus process) throws IOException {
    URI uri = URI.create(cluster.formatHttpUrl(process) + "health/ready");
    BooleanSupplier isRunning = () -> cluster.getProcessStatus(process.name()).isRunning();
    List<String> reasons =
        Polling.pollUntilEmpty(
            stepTimeout,
            POLL_INTERVAL,
            () ->
                isRunning.getAsBoolean()
                    ? fetchUnreadyReason(httpClient, uri).stream().toList()
                    : List.of());
    if (!isRunning.getAsBoolean()) {
      throw new StoreException(ErrorCode.UNAVAILABLE, cluster.describeExit(process.name()));
    }
    if (!reasons.isEmpty()) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "%s is not ready after %d ms: %s"
              .formatted(process.name(), stepTimeout.toMillis(), reasons.getFirst()));
    }
  }

  private static Optional<String> fetchUnreadyReason(HttpClient httpClient, URI uri) {
    return httpClient
        .sendAsync(
            HttpRequest.newBuilder(uri).timeout(REQUEST_TIMEOUT).build(),
            HttpResponse.BodyHandlers.ofString())
        .thenApply(
            response ->
                Optional.of(response.body().strip())
                    .filter(_ -> response.statusCode() != HttpURLConnection.HTTP_OK))
        .exceptionally(failure -> Optional.of(Futures.unwrap(failure).toString()))
        .join();
  }

  private final class OwnReleaseSteps implements Steps {
    @Override
    public void waitUntilSafeToStop(String name) {
      Role role = cluster.getProcessStatus(name).role();
      if (cluster.listProcesses().stream().filter(process -> process.role() == role).count() == 1) {
        progressListener.accept(
            "warning: %s is the only %s, so its requests wait or fail until it is ready again"
                .formatted(name, role));
        return;
      }
      try (var client = RegionStoreClient.connect(cluster.createClientOptions())) {
        StoreException.checkArgument(
            client.getAdmin().listNodes().stream().anyMatch(node -> !node.version().isEmpty()),
            "no process reports its version, as in release 0.3.0, which has no rolling upgrade: use 'cluster stop' and 'cluster start'");
        StopGate.checkNoReasons(
            name, new StopGate(client).waitUntilSafeToStop(name, stepTimeout, progressListener));
      }
    }

    @Override
    public void startProcess(String name) throws IOException {
      cluster.startProcess(name);
    }
  }
}
