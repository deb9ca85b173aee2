package io.regionstore.client;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.protocol.BackupFile;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Reads each file of the selected backups once, and reports all that differ from a manifest. */
final class BackupVerification extends BackupJob<List<BackupInfo>> {
  private static final int MAX_REPORTED_DEFECT_COUNT = 20;

  /** A file, and the number of the newest backup that needs it. */
  private record ListedFile(BackupFile file, int number) {}

  private final Map<Path, ListedFile> filesByPath = new LinkedHashMap<>();
  private final List<BackupInfo> backups = new ArrayList<>();
  private final List<String> defects = new ArrayList<>();

  BackupVerification(ClientContext context, Path root, BackupOptions options) {
    super(context, root, options, Long.MAX_VALUE);
  }

  @Override
  CompletableFuture<List<BackupInfo>> runJob() {
    return disk.runQuery(() -> directory.selectNumbers(options.number()))
        .thenCompose(numbers -> AsyncLoops.forEach(context.loop, numbers, 1, this::loadManifest))
        .thenRun(() -> startProgress(filesByPath.values().stream().map(ListedFile::file).toList()))
        .thenCompose(
            unused ->
                runInParallel(
                    filesByPath.entrySet(), entry -> verifyFile(entry.getKey(), entry.getValue())))
        .thenApply(unused -> getResult());
  }

  @Override
  boolean hasStartedCommit() {
    return false;
  }

  private CompletableFuture<Void> loadManifest(int number) {
    return disk.runQuery(() -> directory.readManifest(number))
        .thenAccept(
            manifest -> {
              backups.add(describeBackup(number, manifest, /* copiedBytes= */ 0));
              for (BackupFile file : manifest.getFilesList()) {
                filesByPath.put(
                    directory.getFilePath(manifest.getClusterId(), file),
                    new ListedFile(file, number));
              }
            });
  }

  private CompletableFuture<Void> verifyFile(Path path, ListedFile listedFile) {
    return readFile(
            path,
            listedFile.file(),
            chunk -> awaitPermit(chunk.length).thenRun(() -> addProgress(chunk.length)))
        .exceptionallyCompose(
            failure -> {
              if (StoreException.getCode(failure) != ErrorCode.CORRUPTED) {
                return failedFuture(failure);
              }
              defects.add(
                  Failures.getMessage(failure)
                      + " (backup "
                      + listedFile.number()
                      + "). Other backups may share this file");
              return Futures.completedVoid();
            });
  }

  private List<BackupInfo> getResult() {
    if (!defects.isEmpty()) {
      throw new StoreException(
          ErrorCode.CORRUPTED,
          "%d of %d files failed verification:%s"
              .formatted(
                  defects.size(),
                  filesByPath.size(),
                  defects.stream()
                      .sorted()
                      .limit(MAX_REPORTED_DEFECT_COUNT)
                      .collect(Collectors.joining("\n  ", "\n  ", ""))));
    }
    return List.copyOf(backups);
  }
}
