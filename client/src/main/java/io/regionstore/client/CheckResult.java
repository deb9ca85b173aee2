package io.regionstore.client;

import java.util.List;

/**
 * The result of verifying the cluster's invariants.
 *
 * @param violations each starts with the name of the violated invariant
 */
public record CheckResult(
    List<String> violations, int splitsInTransition, int underReplicatedFiles, int garbageFiles) {
  public boolean isOk() {
    return violations.isEmpty();
  }
}
