package io.regionstore.client;

import java.util.List;

/**
 * The result of verifying the cluster's invariants. Each count is -1 if the check could not run,
 * which is also a violation.
 *
 * @param violations each starts with the name of the violated invariant
 * @param pendingFiles describes up to ten of the under-replicated and ten of the garbage files
 * @param warnings conditions that need an operator, and violate no invariant
 * @param logicalBytes the sum of the lengths of all files, logs included
 * @param diskBytes the size of their replicas and shards on the responsive file servers
 */
public record CheckResult(
    List<String> violations,
    int splitsInTransition,
    int underReplicatedFiles,
    int garbageFiles,
    List<String> pendingFiles,
    List<String> warnings,
    int erasureCodedFiles,
    long logicalBytes,
    long diskBytes) {
  public boolean isOk() {
    return violations.isEmpty();
  }
}
