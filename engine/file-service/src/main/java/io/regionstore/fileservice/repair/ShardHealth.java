package io.regionstore.fileservice.repair;

import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.erasure.ErasureCode;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ServerStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What the inventories show of the committed shards of one file. It has one state for each index,
 * so neither a duplicate nor a pending shard can hide a missing one.
 */
record ShardHealth(ErasureCode code, List<String> serverNames, List<State> states) {
  enum State {
    HEALTHY("has its shard"),
    MISPLACED("is decommissioning, has an invalid certificate or shares a failure domain"),
    DAMAGED("has a damaged shard"),
    MISSING("has lost its shard"),
    UNKNOWN("does not respond or has a failed disk");

    private final String description;

    State(String description) {
      this.description = description;
    }

    boolean isIntact() {
      return this == HEALTHY || this == MISPLACED;
    }
  }

  static ShardHealth assessFile(
      long fileId, FileRecord file, Map<String, ServerInventory> inventories) {
    ErasureCode code = ErasureCode.fromLayout(file.getShards());
    List<String> names = ShardLayouts.getServerNames(file.getShards());
    var states = new ArrayList<State>();
    var usedDomains = new HashSet<String>();
    for (int index = 0; index < code.getShardCount(); index++) {
      ServerInventory inventory = inventories.get(names.get(index));
      long shardId = code.getShardId(fileId, index);
      if (inventory == null) {
        states.add(State.UNKNOWN);
      } else if (inventory.hasIntactReplica(shardId, code.getShardLength(file.getSealedLength()))) {
        ServerStatus status = inventory.getStatus();
        boolean canStay =
            ServerInventories.keepsReplicas(status) && usedDomains.add(status.getFailureDomain());
        states.add(canStay ? State.HEALTHY : State.MISPLACED);
      } else {
        states.add(inventory.hasReplicaBytes(shardId) ? State.DAMAGED : State.MISSING);
      }
    }
    return new ShardHealth(code, names, states);
  }

  boolean isHealthy() {
    return states.stream().allMatch(state -> state == State.HEALTHY);
  }

  boolean areAllIntact() {
    return states.stream().allMatch(State::isIntact);
  }

  /** Returns the number of replicas that would survive as many further losses as the file does. */
  int countEquivalentCopies() {
    int intactCount = (int) states.stream().filter(State::isIntact).count();
    return Math.max(0, intactCount - code.getDataShardCount() + 1);
  }

  List<String> listServersWithoutIntactShard() {
    return code.streamIndexes()
        .filter(index -> !states.get(index).isIntact())
        .map(serverNames::get)
        .toList();
  }

  String describeDefects() {
    return code.streamIndexes()
        .filter(index -> states.get(index) != State.HEALTHY)
        .map(index -> serverNames.get(index) + " " + states.get(index).description)
        .collect(Collectors.joining(", "));
  }
}
