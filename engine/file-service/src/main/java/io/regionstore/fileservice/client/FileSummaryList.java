package io.regionstore.fileservice.client;

import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileService.FileSummary;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.RandomAccess;

/**
 * An immutable list without an object per file. The garbage collector would pause the process to
 * copy millions of those.
 */
final class FileSummaryList extends AbstractList<FileSummary> implements RandomAccess {
  private final long[] fileIds;
  private final long[] creatorIds;
  private final BitSet logSegmentIndexes = new BitSet();
  private final BitSet sealedIndexes = new BitSet();
  private int fileCount;

  FileSummaryList(FileTable files) {
    fileIds = new long[files.getFileCount()];
    creatorIds = new long[fileIds.length];
    files
        .streamFiles()
        .forEach(
            entry -> {
              fileIds[fileCount] = entry.getKey();
              creatorIds[fileCount] = entry.getValue().getCreatorId();
              logSegmentIndexes.set(fileCount, entry.getValue().getIsLogSegment());
              sealedIndexes.set(fileCount++, entry.getValue().hasSealedLength());
            });
  }

  @Override
  public FileSummary get(int index) {
    return new FileSummary(
        fileIds[index],
        logSegmentIndexes.get(index) ? FileKind.LOG_SEGMENT : FileKind.STORE_FILE,
        creatorIds[index],
        sealedIndexes.get(index));
  }

  @Override
  public int size() {
    return fileCount;
  }
}
