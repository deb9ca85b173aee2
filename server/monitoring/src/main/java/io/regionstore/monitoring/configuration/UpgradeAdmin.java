package io.regionstore.monitoring.configuration;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.monitoring.configuration.ConfigurationStore.StoredRecord;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.NodeList;
import io.regionstore.protocol.NodeRelease;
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
  private final Supplier<ConfigurationStore> writerFactory;
  private final Supplier<CompletableFuture<NodeList>> nodeLister;

  /** {@code writerFactory} returns a store that observes the current caller's deadline. */
  public UpgradeAdmin(
      ConfigurationStore store,
      Supplier<ConfigurationStore> writerFactory,
      Supplier<CompletableFuture<NodeList>> nodeLister) {
    this.store = store;
    this.writerFactory = writerFactory;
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
    ConfigurationStore writer = writerFactory.get();
    return store
        .readRecord()
        .thenCompose(
            stored ->
                fetchCommonLevel(stored)
                    .thenCompose(
                        level ->
                            level > stored.record().getFeatureLevel()
                                ? writer
                                    .replaceRecord(
                                        stored, record -> record.setProposedFeatureLevel(level))
                                    .thenCompose(proposal -> commitProposal(writer, proposal))
                                : completedFuture(stored)))
        .thenApply(StoredRecord::record);
  }

  private CompletableFuture<StoredRecord> commitProposal(
      ConfigurationStore writer, StoredRecord proposal) {
    int proposedLevel = proposal.record().getProposedFeatureLevel();
    return fetchCommonLevel(proposal)
        .thenCompose(
            level -> {
              if (level < proposedLevel) {
                throw new StoreException(
                    ErrorCode.UNAVAILABLE, "the processes were downgraded concurrently");
              }
              // The commit point. A crash before it leaves a proposal, which has no effect.
              return writer.replaceRecord(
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

  /** Every listed process counts, and is outdated if its release is unknown. */
  private static UpgradeStatus computeStatus(
      int level, Map<String, NodeRelease> releasesByName, NodeList nodes) {
    var levelsByName = new TreeMap<String, Integer>();
    releasesByName.forEach(
        (name, release) -> levelsByName.put(name, release.getSupportedFeatureLevel()));
    int newestLevel = level;
    for (NodeSummary node : nodes.getNodesList()) {
      int nodeLevel = node.getRelease().getSupportedFeatureLevel();
      String name = node.getIdentity().getName();
      if (node.hasRelease() || !releasesByName.containsKey(name)) {
        levelsByName.merge(name, nodeLevel, Math::min);
      }
      if (NodeStates.isRunning(node)) {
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
