package io.regionstore.cli;

import io.regionstore.client.CheckResult;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(
    name = "check",
    description = "Verify the cluster's invariants. The exit status is 1 if one is violated.",
    footer = "  regionstore check --format json")
final class CheckCommand extends ClientCommand {
  record Report(
      boolean ok,
      List<String> violations,
      List<String> warnings,
      @Nullable Integer splitsInTransition,
      @Nullable Integer underReplicatedFiles,
      @Nullable Integer garbageFiles,
      @Nullable Integer erasureCodedFiles,
      @Nullable Long logicalBytes,
      @Nullable Long diskBytes,
      List<String> pendingFiles) {}

  @Override
  void execute(RegionStoreClient client) {
    CheckResult result = client.getAdmin().checkCluster();
    output.printResult(
        new Report(
            result.isOk(),
            result.violations(),
            result.warnings(),
            findKnownCount(result.splitsInTransition()),
            findKnownCount(result.underReplicatedFiles()),
            findKnownCount(result.garbageFiles()),
            findKnownCount(result.erasureCodedFiles()),
            findKnownCount(result.logicalBytes()),
            findKnownCount(result.diskBytes()),
            result.pendingFiles()));
    if (!result.isOk()) {
      throw new StoreException(
          ErrorCode.CORRUPTED,
          "the check found %d violations".formatted(result.violations().size()));
    }
  }

  private static <T extends Number> @Nullable T findKnownCount(T count) {
    return count.longValue() < 0 ? null : count;
  }
}
