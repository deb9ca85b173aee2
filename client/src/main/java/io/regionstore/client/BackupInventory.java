package io.regionstore.client;

import static io.regionstore.runtime.StoreException.checkArgument;

import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupManifest;
import io.regionstore.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;

/**
 * What a locked backup directory holds before a new backup.
 *
 * @param lastNumber the number of the newest backup, or 0
 * @param copiesByFile the stored files of one cluster. A key has no checksum
 */
record BackupInventory(int lastNumber, Map<BackupFile, BackupFile> copiesByFile) {
  /** Blocks. Also deletes the temporary files of interrupted backups. */
  static BackupInventory prepareDirectory(
      BackupDirectory directory, long clusterId, String tableName) throws IOException {
    NavigableSet<Integer> numbers = directory.listNumbers();
    int lastNumber = numbers.isEmpty() ? 0 : numbers.last();
    if (!numbers.isEmpty()) {
      BackupManifest manifest = directory.readManifest(lastNumber);
      // A restore takes the newest backup, which would otherwise be that of either table.
      checkArgument(
          manifest.getSchema().getName().equals(tableName),
          "directory '%s' holds backups of table '%s': use another for table '%s'"
              .formatted(directory.root(), manifest.getSchema().getName(), tableName));
    }
    var copiesByFile = new HashMap<BackupFile, BackupFile>();
    DurableFiles.createDirectories(directory.getFileDirectory(clusterId));
    try (var paths = Files.newDirectoryStream(directory.getFileDirectory(clusterId))) {
      for (Path path : paths) {
        BackupFile file = BackupDirectory.describeFile(path).orElse(null);
        if (file != null) {
          copiesByFile.put(file.toBuilder().clearChecksum().build(), file);
        } else if (path.toString().endsWith(BackupFileWriter.TEMPORARY_SUFFIX)) {
          Files.delete(path);
        }
      }
    }
    return new BackupInventory(lastNumber, copiesByFile);
  }
}
