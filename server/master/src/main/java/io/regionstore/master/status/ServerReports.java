package io.regionstore.master.status;

import io.regionstore.master.membership.RegionLoad;
import io.regionstore.master.membership.ServerLoad;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.store.MetadataState;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionState;
import io.regionstore.protocol.RegionSummary;
import java.util.HashMap;
import java.util.Map;

/** The last reports of all live servers. It is immutable, and its capture visits no region. */
record ServerReports(Map<Long, Owner> ownersById) {
  record Owner(String name, ServerLoad load, boolean isFirstReportDeferred) {
    /** Until its first report to a new master, a server's records show what it serves. */
    boolean isPresumedToServe(RegionRecord record) {
      return isFirstReportDeferred && RecordTransitions.isOpenedByOwner(record);
    }
  }

  static ServerReports capture(MetadataState state, ServerMonitor monitor) {
    var ownersById = HashMap.<Long, Owner>newHashMap(state.getOwnerIds().size());
    for (Long ownerId : state.getOwnerIds()) {
      ServerSession session = monitor.findSession(ownerId);
      if (session != null) {
        ownersById.put(
            ownerId,
            new Owner(
                session.record.getName(),
                session.load,
                session.isJoined() && session.isFirstReportDeferred));
      }
    }
    return new ServerReports(ownersById);
  }

  boolean isServed(RegionRecord record) {
    Owner owner = ownersById.get(record.getOwnerId());
    return owner != null
        && (owner.isPresumedToServe(record) || owner.load.isServing(record.getRegionId()));
  }

  RegionSummary summarizeRegion(RegionRecord record) {
    Owner owner = ownersById.get(record.getOwnerId());
    RegionLoad load = owner == null ? null : owner.load.regionsById().get(record.getRegionId());
    RegionSummary.Builder summary = summarizeRecord(record);
    if (owner != null) {
      summary
          .setServerName(owner.name)
          .setState(
              owner.isPresumedToServe(record)
                  ? RegionState.ONLINE
                  : RegionLoad.getState(record, load));
    }
    if (load != null) {
      summary.setSizeBytes(load.report().getSizeBytes());
    }
    return summary.build();
  }

  static RegionSummary.Builder summarizeRecord(RegionRecord record) {
    long sizeBytes = 0;
    int referenceCount = 0;
    for (int index = 0; index < record.getFilesCount(); index++) {
      FileReference file = record.getFiles(index);
      sizeBytes += file.getSizeEstimateBytes();
      referenceCount += file.getIsPartial() ? 1 : 0;
    }
    return RegionSummary.newBuilder()
        .setRegionId(record.getRegionId())
        .setStartKey(record.getStartKey())
        .setEndKey(record.getEndKey())
        .setEpoch(record.getEpoch())
        .setSizeBytes(sizeBytes)
        .setFileCount(record.getFilesCount())
        .setReferenceCount(referenceCount);
  }
}
