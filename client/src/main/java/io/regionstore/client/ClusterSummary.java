package io.regionstore.client;

import java.util.List;

/** The state of the cluster, as the active master sees it. */
public record ClusterSummary(
    String masterName,
    List<ServerInfo> regionServers,
    int liveFileServerCount,
    int regionCount,
    int onlineRegionCount,
    int garbageFileCount) {}
