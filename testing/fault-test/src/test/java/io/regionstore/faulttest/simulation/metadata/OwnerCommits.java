package io.regionstore.faulttest.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.CommitResponse;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Commits records in their owner's name, to create the states that a server of 0.4.0 could reach.
 * The owner does not learn of them, so it must restart before it commits again.
 */
final class OwnerCommits {
  private final ScriptedCluster script;
  private long lastId = 1L << 40;

  OwnerCommits(ScriptedCluster script) {
    this.script = script;
  }

  List<RegionRecord> listRecords() {
    return script.readMetadataRows().stream()
        .filter(MetadataRow::hasRegion)
        .map(MetadataRow::getRegion)
        .sorted(Comparator.comparing(RegionRecord::getStartKey, KeyRange.KEY_ORDER))
        .toList();
  }

  void replaceRecord(RegionRecord record, RegionRecord.Builder successor) {
    assertThat(
            script
                .await(startCommit(List.of(record), successor.setVersion(record.getVersion() + 1)))
                .getIsCommitted())
        .isTrue();
  }

  /** Merges the first two regions, whatever the size of the result. */
  CompletableFuture<CommitResponse> startMerge() {
    List<RegionRecord> parents = listRecords().subList(0, 2);
    return startCommit(
        parents,
        RecordTransitions.merge(parents.getFirst(), parents.getLast(), ++lastId).toBuilder());
  }

  private CompletableFuture<CommitResponse> startCommit(
      List<RegionRecord> expected, RegionRecord.Builder replacement) {
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setCommitId(++lastId)
            .setCommitterId(replacement.getOwnerId())
            .addReplacements(replacement.setCommitId(lastId));
    expected.forEach(
        record ->
            request
                .addExpectedBuilder()
                .setRegionId(record.getRegionId())
                .setVersion(record.getVersion()));
    return script
        .cluster
        .createClientTransport("committer-" + lastId)
        .call(
            script.cluster.getActiveMaster().getAddress(),
            ClusterMethods.COMMIT,
            request.build(),
            Duration.ofSeconds(30));
  }
}
