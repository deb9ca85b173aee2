package io.regionstore.monitoring.configuration;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.monitoring.configuration.ConfigurationStore.StoredRecord;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.NodeList;
import io.regionstore.protocol.NodeRelease;
import io.regionstore.protocol.NodeRole;
import io.regionstore.protocol.NodeStates;
import io.regionstore.protocol.NodeSummary;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.protocol.UpgradeStatus;
import io.regionstore.rpc.AuditLog;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reports and raises the feature level. Confined to the event loop. */
public final class UpgradeAdmin {
  private final ConfigurationStore store;
  private final Supplier<CompletableFuture<NodeList>> nodeLister;

  public UpgradeAdmin(ConfigurationStore store, Supplier<CompletableFuture<NodeList>> nodeLister) {
    this.store = store;
    this.nodeLister = nodeLister;
  }

  public void serveMethods(Transport transport) {
    transport.serve(
        OperatorMethods.GET_UPGRADE_STATUS, _ -> store.readRecord().thenCompose(this::fetchStatus));
    transport.serve(
        OperatorMethods.FINALIZE_UPGRADE,
        AuditLog.wrapHandler(OperatorMethods.FINALIZE_UPGRADE, _ -> finalizeUpgrade()));
  }

  /** Raises the level to the newest one of a running process, if every process supports that. */
  CompletableFuture<ConfigurationRecord> finalizeUpgrade() {
    return store
        .readRecord()
        .thenCompose(
            stored ->
                fetchCommonLevel(stored)
                    .thenCompose(
                        level ->
                            level > stored.record().getFeatureLevel()
                                ? store
                                    .replaceRecord(
                                        stored, record -> record.setProposedFeatureLevel(level))
                                    .thenCompose(this::commitProposal)
                                : completedFuture(stored)))
        .thenApply(StoredRecord::record);
  }

  private CompletableFuture<StoredRecord> commitProposal(StoredRecord proposal) {
    int proposedLevel = proposal.record().getProposedFeatureLevel();
    return fetchCommonLevel(proposal)
        .thenCompose(
            level -> {
              if (level < proposedLevel) {
                throw new StoreException(
                    ErrorCode.UNAVAILABLE, "the processes were downgraded concurrently");
              }
              // The commit point. A crash before it leaves a proposal, which has no effect.
              return store.replaceRecord(
                  proposal,
                  record -> record.setFeatureLevel(proposedLevel).clearProposedFeatureLevel());
            });
  }

  /** Fails with {@code INVALID_ARGUMENT} unless all processes support the same level. */
  private CompletableFuture<Integer> fetchCommonLevel(StoredRecord stored) {
    return fetchStatus(stored)
        .thenApply(
            status -> {
              StoreException.checkArgument(
                  status.getOutdatedNodeNamesCount() == 0,
                  "not every process is known to support feature level %d. Start these with the new release, or run 'regionstore node declare-lost' for those that will not return: %s"
                      .formatted(
                          status.getNewestFeatureLevel(),
                          String.join(", ", status.getOutdatedNodeNamesList())));
              return status.getSupportedFeatureLevel();
            });
  }

  private CompletableFuture<UpgradeStatus> fetchStatus(StoredRecord stored) {
    return store
        .readAllReleases()
        .thenCombine(
            nodeLister.get(),
            (releasesByName, nodes) ->
                computeStatus(stored.record().getFeatureLevel(), releasesByName, nodes));
  }

  /** Coordinators and gateways do not register. A gateway that is down does not count. */
  private static UpgradeStatus computeStatus(
      int level, Map<String, NodeRelease> releasesByName, NodeList nodes) {
    var levelsByName = new TreeMap<String, Integer>();
    releasesByName.forEach(
        (name, release) -> levelsByName.put(name, release.getSupportedFeatureLevel()));
    int newestLevel = level;
    for (NodeSummary node : nodes.getNodesList()) {
      int nodeLevel = node.getRelease().getSupportedFeatureLevel();
      if (NodeStates.isRunning(node) || node.getIdentity().getRole() == NodeRole.COORDINATOR) {
        levelsByName.merge(node.getIdentity().getName(), nodeLevel, Math::min);
        newestLevel = Math.max(newestLevel, nodeLevel);
      }
    }
    // A process below the current level cannot run, or has an unknown release.
    levelsByName.replaceAll((_, nodeLevel) -> Math.max(nodeLevel, level));
    UpgradeStatus.Builder status =
        UpgradeStatus.newBuilder()
            .setFeatureLevel(level)
            .setSupportedFeatureLevel(levelsByName.values().stream().reduce(newestLevel, Math::min))
            .setNewestFeatureLevel(newestLevel);
    levelsByName.values().removeIf(nodeLevel -> nodeLevel >= status.getNewestFeatureLevel());
    return status.addAllOutdatedNodeNames(levelsByName.keySet()).build();
  }
}
