package io.regionstore.faulttest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.ReplicationEndpoint;
import io.regionstore.client.Retention;
import io.regionstore.client.TableChange;
import io.regionstore.faulttest.history.Event;
import io.regionstore.faulttest.history.History;
import io.regionstore.faulttest.history.Workload;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Replicates a recorded table to a second cluster, while that has faults of its own and is cut off
 * from the source. The scenario supplies the source's faults.
 */
final class ReplicationWorkload {
  private static final String TABLE = "replicated";
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final Simulation simulation;
  private final SimulatedCluster source;
  private final SimulatedCluster target;
  private final History history;
  private final Workload workload;
  private final Environment environment;
  private final RegionStoreClient client;
  private Runnable undoFault = () -> {};
  private boolean isStopped;

  ReplicationWorkload(SimulatedCluster source) {
    this.source = source;
    simulation = source.getSimulation();
    target = new SimulatedCluster(simulation, "remote-", Map.of(), /* fileServerCount= */ 3);
    history = new History(simulation::getNowNanos);
    workload =
        new Workload(
            new Workload.Options(TABLE, 100, Duration.ofMillis(15), Duration.ofMillis(300)),
            history);
    SimulatedProcess process = source.startClientProcess("replicated-client");
    environment = process.getContext().environment();
    client = source.createClient(process);
    simulation.await(
        client
            .getAsyncAdmin()
            .createTable(workload.defineTable().withChangeRetention(Duration.ofDays(1))),
        TIMEOUT);
    simulation.await(
        Futures.invokeOn(
            environment.getEventLoop(), () -> workload.startConsumer(environment, client)),
        TIMEOUT);
    workload.startClient(environment, client);
    workload.startAdmin(environment, client);
    simulation.runFor(Duration.ofSeconds(3));
    ReplicationEndpoint replica = target.createEndpoint("operator", TABLE);
    simulation.await(
        source.createEndpoint("operator", TABLE).createReplica(replica, /* newId= */ 7), TIMEOUT);
    workload.startReplicaChecks(environment, target.createClient(process), TABLE);
    injectTargetFault();
    if (simulation.getSeed() % 2 == 0) {
      relaxAgeLimit(/* dayCount= */ 101);
    }
  }

  /** Each change makes the replica adopt a schema, and copy all rows again while it is read. */
  private void relaxAgeLimit(int dayCount) {
    if (isStopped) {
      return;
    }
    Retention rule =
        Retention.expireOnAny(
            Retention.keepVersions(3), Retention.keepFor(Duration.ofDays(dayCount)));
    Futures.handleOutcome(
        client
            .getAsyncAdmin()
            .alterTable(TABLE, List.of(new TableChange.SetRetention("versions", rule))),
        (_, _) ->
            simulation.schedule(
                Duration.ofMillis(simulation.getRandom().nextInt(6000)),
                () -> relaxAgeLimit(dayCount + 1)));
  }

  /** Ends with a power loss of the target. Its polls would keep the source from becoming idle. */
  CompletableFuture<Void> stop() {
    isStopped = true;
    undoFault.run();
    return workload.stop().thenRun(() -> target.getNodes().forEach(Node::losePower));
  }

  /** Returns the history, after a restart of the target and the comparison of the two tables. */
  List<Event> auditReplica() {
    target.healAll();
    simulation.await(workload.auditTable(environment, client), TIMEOUT);
    assertThat(History.selectEvents(history.getEvents(), Event.ReplicaRow.class)).isNotEmpty();
    return history.getEvents();
  }

  private void injectTargetFault() {
    if (isStopped) {
      return;
    }
    Node node = target.chooseFrom(target.getNodes());
    Node server = target.chooseFrom(target.getNodes(Node.Role.REGION_SERVER));
    undoFault =
        switch (simulation.getRandom().nextInt(6)) {
          case 0 -> killNodes(List.of(node));
          case 1, 2 -> killNodes(List.of(server));
          case 3 -> {
            SimulatedProcess process = server.getProcess();
            process.pause();
            yield process::resume;
          }
          case 4 -> killNodes(target.getNodes());
          default -> source.partitionFrom(target)::remove;
        };
    simulation.schedule(
        Duration.ofMillis(simulation.getRandom().nextInt(3000)),
        () -> {
          if (!isStopped) {
            undoFault.run();
          }
          simulation.schedule(
              Duration.ofMillis(simulation.getRandom().nextInt(5000)), this::injectTargetFault);
        });
  }

  private static Runnable killNodes(List<Node> nodes) {
    nodes.forEach(Node::losePower);
    return () -> nodes.forEach(Node::start);
  }
}
