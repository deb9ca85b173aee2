package io.regionstore.fileservice.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.client.ServerDirectory;
import io.regionstore.fileservice.erasure.ConversionPolicy;
import io.regionstore.fileservice.erasure.ErasureCode;
import io.regionstore.fileservice.placement.ShardGroups;
import io.regionstore.fileservice.repair.RepairQueue.Category;
import io.regionstore.fileservice.repair.RepairQueue.Task;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Selects the files to convert to shards, their code and their servers. Owned by the event loop.
 */
final class FileConverter {
  /** Bounds the waiting tasks. The next inventory continues with the other files. */
  private static final int MAX_TASK_COUNT = 50_000;

  /** A file takes the group with the most free space among this many random ones. */
  private static final int GROUP_CHOICE_COUNT = 2;

  private final Environment environment;
  private final ServerDirectory directory;
  private final ReferenceSource references;
  private final ShardMover mover;
  private final ReplicaVerifier verifier;
  private final ConversionPolicy policy;
  private ShardGroups groups = new ShardGroups(Map.of(), 0);

  FileConverter(
      ProcessContext context,
      ServerDirectory directory,
      ReferenceSource references,
      ShardMover mover,
      ReplicaVerifier verifier) {
    this.environment = context.environment();
    this.directory = directory;
    this.references = references;
    this.mover = mover;
    this.verifier = verifier;
    this.policy = new ConversionPolicy(context);
  }

  /** The code follows the cluster's members, so a server that is down does not narrow it. */
  CompletableFuture<List<Task>> createTasks(ReplicaInventory inventory) {
    ErasureCode code = ErasureCode.selectCode(directory.countMemberDomains()).orElse(null);
    if (code == null) {
      return completedFuture(List.of());
    }
    Predicate<FileRecord> isDue = policy.createDuePredicate();
    return updateGroups(code)
        .thenCompose(
            currentGroups ->
                Futures.computeInBackground(
                    environment,
                    () ->
                        inventory
                            .streamConvertibleFiles(isDue)
                            .limit(MAX_TASK_COUNT)
                            .map(
                                file ->
                                    new Task(
                                        file.getKey(),
                                        Category.CONVERSION,
                                        () ->
                                            convertFile(
                                                file.getKey(),
                                                file.getValue(),
                                                code,
                                                currentGroups)))
                            .toList()));
  }

  private CompletableFuture<ShardGroups> updateGroups(ErasureCode code) {
    Map<String, String> domainsByName = directory.getMemberDomainsByName();
    return groups.getDomainsByName().equals(domainsByName)
        ? completedFuture(groups)
        : Futures.computeInBackground(
                environment, () -> new ShardGroups(domainsByName, code.getShardCount()))
            .thenApply(computed -> groups = computed);
  }

  private CompletableFuture<Void> convertFile(
      long fileId, FileRecord file, ErasureCode code, ShardGroups currentGroups) {
    if (references.isMetadataFile(fileId)) {
      return Futures.completedVoid();
    }
    return chooseGroup(currentGroups)
        .map(
            group -> {
              // Only data shards serve reads, so every server gets its share of them.
              var targets = new ArrayList<>(group);
              Collections.rotate(targets, Math.floorMod(fileId, targets.size()));
              return mover.changeFile(
                  fileId,
                  file,
                  change ->
                      verifier
                          .areAllReplicasAccepted(fileId, file)
                          .thenCompose(
                              areAccepted ->
                                  areAccepted
                                      ? change.convertToShards(code, targets)
                                      : Futures.completedVoid())
                          .whenComplete(
                              (_, _) -> {
                                if (change.hasParityMismatch()) {
                                  verifier.recordParityMismatch(fileId);
                                }
                              }));
            })
        .orElseGet(Futures::completedVoid);
  }

  private Optional<List<RemoteServer>> chooseGroup(ShardGroups currentGroups) {
    List<List<String>> candidates = currentGroups.getGroups();
    return environment
        .getRandom()
        .ints(GROUP_CHOICE_COUNT, 0, candidates.size())
        .mapToObj(index -> replaceUnfitMembers(candidates.get(index)))
        .flatMap(Optional::stream)
        .max(
            Comparator.comparingLong(
                group -> group.stream().mapToLong(ServerStatus::getFreeBytes).sum()))
        .map(
            group ->
                group.stream()
                    .map(ServerStatus::getServerName)
                    .sorted()
                    .map(directory::getServer)
                    .toList());
  }

  /** Returns nothing if too few failure domains accept store files. */
  private Optional<List<ServerStatus>> replaceUnfitMembers(List<String> group) {
    Comparator<RemoteServer> order =
        Comparator.comparing(RemoteServer::hasInvalidCertificate)
            .thenComparing(mover::hasFailedRecently)
            .thenComparing(server -> !group.contains(server.getName()));
    return Optional.of(directory.chooseServers(FileKind.STORE_FILE, group.size(), List.of(), order))
        .filter(
            servers ->
                servers.size() == group.size()
                    && servers.stream().noneMatch(ServerStatus::getHasInvalidCertificate));
  }
}
