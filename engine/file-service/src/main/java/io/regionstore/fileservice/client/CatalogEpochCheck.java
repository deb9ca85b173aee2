package io.regionstore.fileservice.client;

import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A client's check that the catalog has the disk epochs which file servers have reported. A file
 * server finds a rollback of the coordinators only at its next disk epoch, and only if it reaches
 * them, but file contents must not come to depend on older coordinators meanwhile.
 */
record CatalogEpochCheck(Catalog catalog) {
  /** As {@link #checkEpochs}, with the last reported disk epochs of {@code servers}. */
  CompletableFuture<Void> checkServers(List<RemoteServer> servers) {
    var diskEpochsByServerName = new TreeMap<String, Long>();
    servers.forEach(it -> diskEpochsByServerName.put(it.getName(), it.getReportedDiskEpoch()));
    return checkEpochs(diskEpochsByServerName);
  }

  /** Fails with {@code UNAVAILABLE} if a server's record has a lower disk epoch. */
  CompletableFuture<Void> checkEpochs(Map<String, Long> diskEpochsByServerName) {
    List<Map.Entry<String, Long>> reports = List.copyOf(diskEpochsByServerName.entrySet());
    return catalog
        .readServers(reports.stream().map(Map.Entry::getKey).toList())
        .thenAccept(
            records -> {
              for (int index = 0; index < reports.size(); index++) {
                checkEpoch(
                    reports.get(index).getKey(),
                    records.get(index).map(ServerRecord::getDiskEpoch).orElse(0L),
                    reports.get(index).getValue());
              }
            });
  }

  private static void checkEpoch(String serverName, long recordedEpoch, long reportedEpoch) {
    if (recordedEpoch < reportedEpoch) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          FileRecords.describeRollback(serverName, recordedEpoch, reportedEpoch));
    }
  }
}
