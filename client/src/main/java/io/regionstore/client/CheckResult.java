package io.regionstore.client;

import java.util.List;

/**
 * The result of verifying the cluster's invariants. Each count is -1 if the check could not run,
 * which is also a violation.
 *
 * @param violations each starts with the name of the violated invariant
 * @param pendingFiles describes up to ten of the under-replicated and ten of the garbage files
 * @param warnings conditions that need an operator, and violate no invariant
 */
public record CheckResult(
    List<String> violations,
    int splitsInTransition,
    int underReplicatedFiles,
    int garbageFiles,
    List<String> pendingFiles,
    List<String> warnings) {
  public boolean isOk() {
    return violations.isEmpty();
  }
}
