package io.regionstore.storage;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ChangeFile;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Throttle;
import io.regionstore.storage.cache.BlockLoader;
import io.regionstore.storage.file.FileExtent;
import io.regionstore.storage.file.FileHistory;
import io.regionstore.storage.job.ChangeFlushJob;
import io.regionstore.storage.job.ChangeRowFilter;
import io.regionstore.storage.job.MergeJob;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads and concatenates change files. They are store files whose row keys are {@link ChangeKeys}.
 */
public final class ChangeStorage {
  /** Bounds the files that one page opens. */
  private static final int MAX_FILES_PER_PAGE = 4;

  private static final double CONCATENATION_BYTES_PER_SECOND = 64 << 20;

  private final MergeJob.Resources resources;
  private final BlockLoader loader;
  private final Function<List<FileReference>, RegionStore> openStore;

  ChangeStorage(
      MergeJob.Resources resources,
      BlockLoader loader,
      Function<List<FileReference>, RegionStore> openStore) {
    this.resources = resources;
    this.loader = loader;
    this.openStore = openStore;
  }

  /**
   * Adds the first changes of {@code files} to {@code page}, or throws {@link WouldBlockException}.
   */
  public void readFiles(List<ChangeFile> files, ChangePage page, ReadContext context) {
    long firstPosition = ChangeKeys.getPosition(page.getStartKey());
    List<ChangeFile> unreadFiles =
        files.stream()
            .filter(file -> file.getMaxPosition() >= firstPosition)
            .sorted(Comparator.comparingLong(ChangeFile::getMinPosition))
            .toList();
    var openedFiles = new ArrayList<FileReference>();
    for (ChangeFile file : unreadFiles) {
      if (openedFiles.size() >= MAX_FILES_PER_PAGE && file.getMinPosition() > firstPosition) {
        page.endBefore(ChangeKeys.createFirstKey(file.getMinPosition()));
        break;
      }
      openedFiles.add(file.getFile());
    }
    if (openedFiles.isEmpty()) {
      return;
    }
    ScanResponse scanned =
        openStore
            .apply(openedFiles)
            .scanPage(
                ScanRequest.newBuilder()
                    .setStartKey(page.getStartKey())
                    .setAllowsLongPage(true)
                    .build(),
                ChangeFlushJob.SCHEMA,
                /* nowMicros= */ 0,
                context);
    if (!scanned.getResumeKey().isEmpty()) {
      page.endBefore(scanned.getResumeKey());
    }
    var rows = new ByteReader();
    rows.reset(scanned.getRows().toByteArray(), 0, scanned.getRows().size());
    while (rows.hasRemaining()) {
      Slice changeKey = readField(rows);
      Slice delta = readField(rows);
      page.addFileRow(changeKey, delta);
    }
  }

  /** Ends {@code page} before the first change that only one of {@code files} may have. */
  public static void endBeforeFiles(List<ChangeFile> files, ChangePage page) {
    long firstPosition = ChangeKeys.getPosition(page.getStartKey());
    for (ChangeFile file : files) {
      if (file.getMaxPosition() >= firstPosition) {
        page.endBefore(ChangeKeys.createFirstKey(file.getMinPosition()));
      }
    }
  }

  /**
   * Returns durable files with the changes of {@code inputs} in {@code range}, and their latest
   * write time.
   */
  public CompletableFuture<List<ChangeFile>> concatenateFiles(
      List<ChangeFile> inputs, KeyRange range, long nowMicros) {
    var rowFilter = new ChangeRowFilter(range);
    List<FileReference> files = inputs.stream().map(ChangeFile::getFile).toList();
    ChangeFile bounds =
        ChangeFile.newBuilder()
            .setMinPosition(
                inputs.stream().mapToLong(ChangeFile::getMinPosition).min().orElseThrow())
            .setMaxPosition(
                inputs.stream().mapToLong(ChangeFile::getMaxPosition).max().orElseThrow())
            .setWriteTimeMicros(
                inputs.stream().mapToLong(ChangeFile::getWriteTimeMicros).max().orElseThrow())
            .build();
    MergeJob.Resources jobResources =
        ChangeFlushJob.selectResources(
            resources,
            new Throttle(
                resources.environment().getEventLoop(), () -> CONCATENATION_BYTES_PER_SECOND),
            FileReferences.sumSizes(files));
    return Futures.collectAll(
            files.stream()
                .map(
                    file ->
                        FileExtent.locateRows(loader, file)
                            .thenApply(
                                extent ->
                                    rowFilter.filterChanges(
                                        extent.streamRows(resources.fileAccess()))))
                .toList())
        .thenCompose(
            cursors ->
                new MergeJob(
                        jobResources,
                        ChangeFlushJob.createInput(cursors, FileHistory.ofMerge(files, nowMicros)),
                        0)
                    .runJob(/* guards= */ List.of()))
        .thenApply(
            output ->
                output.files().stream()
                    .map(file -> rowFilter.setRowBounds(bounds.toBuilder()).setFile(file).build())
                    .toList());
  }

  private static Slice readField(ByteReader reader) {
    int length = reader.readVarint();
    var field = new Slice();
    field.set(reader.getArray(), reader.skipBytes(length), length);
    return field;
  }
}
