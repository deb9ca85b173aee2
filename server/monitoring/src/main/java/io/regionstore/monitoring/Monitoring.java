package io.regionstore.monitoring;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.master.Master;
import io.regionstore.master.status.ClusterStatusView;
import io.regionstore.monitoring.HttpEndpoint.Response;
import io.regionstore.monitoring.HttpEndpoint.Route;
import io.regionstore.monitoring.HttpEndpoint.Sensitivity;
import io.regionstore.monitoring.history.ClusterHistory;
import io.regionstore.monitoring.node.NodeWaits;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.Service;
import io.regionstore.runtime.StoreException;
import io.regionstore.security.AccessControl;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The health endpoints and metrics of one process, and the console if it is a master. Handlers run
 * on HTTP threads, and copy what they need on the event loop. Until a request arrives, only the
 * {@link PauseMonitor} runs, and neither Micrometer nor Jackson is loaded.
 */
public final class Monitoring {
  private static final Duration LOOP_TIMEOUT = Duration.ofSeconds(3);

  /**
   * The process that is monitored.
   *
   * @param address where the process serves RPC
   * @param dataDirectory empty if the role stores nothing on its local disk
   * @param shardMetrics the sources whose series add up to those of the process
   */
  public record Target(
      String name,
      String role,
      Address address,
      Optional<Path> dataDirectory,
      EventLoop loop,
      MeteredTransport transport,
      Service service,
      ClusterHistory history,
      List<MetricSource> shardMetrics) {}

  /** Metrics that only {@code loop} may read. */
  public record MetricSource(EventLoop loop, Consumer<MetricSink> reporter) {}

  private final Target target;
  private final Service checkedService;
  private final PauseMonitor pauseMonitor;

  private Monitoring(Target target, @Nullable AccessControl accessControl) {
    this.checkedService = CertificateCheckedService.wrapService(target.service(), accessControl);
    this.target = target;
    this.pauseMonitor =
        new PauseMonitor(
            Stream.concat(
                    Stream.of(target.loop()),
                    target.shardMetrics().stream().map(MetricSource::loop))
                .distinct()
                .toList(),
            System::nanoTime);
  }

  /**
   * Serves HTTP at {@code address} until the result is closed or the JVM exits.
   *
   * @param accessControl null for plaintext HTTP without authentication
   */
  public static AutoCloseable serve(
      Address address, Target target, @Nullable AccessControl accessControl) {
    var monitoring = new Monitoring(target, accessControl);
    AutoCloseable endpoint =
        new HttpEndpoint(
            address, target.address().host(), monitoring.createRoutes(), accessControl);
    ScheduledExecutorService timer =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("pause-monitor").daemon().factory());
    Future<?> probes =
        timer.scheduleWithFixedDelay(
            monitoring.pauseMonitor::sendProbes,
            0,
            PauseMonitor.PROBE_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
    return () -> {
      probes.cancel(false);
      timer.close();
      endpoint.close();
    };
  }

  private List<Route> createRoutes() {
    var routes = new ArrayList<Route>();
    routes.add(new Route("/health/live", Sensitivity.HEALTH, _ -> checkLiveness()));
    routes.add(new Route("/health/ready", Sensitivity.HEALTH, _ -> checkReadiness()));
    routes.add(new Route("/metrics", Sensitivity.METRICS, _ -> scrapeMetrics()));
    if (target.service() instanceof Master master) {
      var source = new ConsoleSource(target, master);
      Duration timeout = LOOP_TIMEOUT.plus(ConsoleSource.CALL_TIMEOUT);
      routes.addAll(new Console(() -> awaitOnLoop(source::fetchState, timeout)).createRoutes());
    }
    return routes;
  }

  private Response checkLiveness() {
    for (MetricSource source : target.shardMetrics()) {
      awaitLoop(CompletableFuture.runAsync(() -> {}, source.loop()), LOOP_TIMEOUT);
    }
    return readOnLoop(() -> Response.ofText(200, "live"));
  }

  private Response checkReadiness() {
    return readOnLoop(() -> NodeWaits.findUnreadyReason(checkedService))
        .map(reason -> Response.ofText(503, "not ready: " + reason))
        .orElseGet(() -> Response.ofText(200, "ready"));
  }

  private Response scrapeMetrics() {
    Scrape scrape = readOnLoop(this::collectProcessMetrics);
    for (MetricSource source : target.shardMetrics()) {
      awaitLoop(
          CompletableFuture.runAsync(() -> source.reporter().accept(scrape), source.loop()),
          LOOP_TIMEOUT);
    }
    if (target.dataDirectory().isPresent()) {
      File directory = target.dataDirectory().get().toFile();
      scrape.addGauge(
          "disk.free.bytes",
          "Usable space on the data directory's disk",
          (double) directory.getUsableSpace());
      scrape.addGauge(
          "disk.size.bytes",
          "The size of the data directory's disk",
          (double) directory.getTotalSpace());
    }
    if (target.service() instanceof Master master) {
      Optional<ClusterStatusView> snapshot = awaitOnLoop(master::takeSnapshot, LOOP_TIMEOUT);
      scrape.addGauge("master.active", "1 on the active master", snapshot.isPresent() ? 1 : 0);
      snapshot.ifPresent(cluster -> new ClusterReport(cluster).reportMetrics(scrape));
    }
    return new Response(200, Scrape.CONTENT_TYPE, scrape.formatText());
  }

  private Scrape collectProcessMetrics() {
    var scrape = new Scrape();
    scrape.addGauge(
        "ready",
        "1 if /health/ready succeeds",
        NodeWaits.findUnreadyReason(checkedService).isEmpty() ? 1 : 0,
        "name",
        target.name(),
        "role",
        target.role());
    NodeWaits.reportMetrics(target.service(), scrape);
    pauseMonitor.reportMetrics(scrape);
    target.transport().reportMetrics(scrape);
    checkedService.reportMetrics(scrape);
    return scrape;
  }

  private <T> T readOnLoop(Supplier<T> query) {
    return awaitOnLoop(() -> completedFuture(query.get()), LOOP_TIMEOUT);
  }

  private <T> T awaitOnLoop(Supplier<CompletableFuture<T>> query, Duration timeout) {
    return awaitLoop(Futures.invokeOn(target.loop(), query), timeout);
  }

  private static <T> T awaitLoop(CompletableFuture<T> result, Duration timeout) {
    try {
      return result.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException exception) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "the event loop did not respond within %d s".formatted(timeout.toSeconds()));
    } catch (ExecutionException | InterruptedException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
