package io.regionstore.master.membership;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.wire.FileRecord;
import java.util.List;

/** Decides whether a process that misses some file servers can read a file. */
public final class FileReachability {
  private FileReachability() {}

  public static boolean isReadable(FileRecord file, List<String> unreachableNames) {
    List<String> names =
        file.hasShards()
            ? ShardLayouts.getServerNames(file.getShards())
            : FileRecords.getServerNames(file);
    return names.stream().filter(name -> !unreachableNames.contains(name)).count()
        >= (file.hasShards() ? file.getShards().getDataShardCount() : 1);
  }
}
