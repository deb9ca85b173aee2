package io.regionstore.master.status;

import io.regionstore.protocol.RequestReport;
import io.regionstore.protocol.SplitReport;
import java.util.List;
import java.util.Map;

/**
 * What one region server has done since its previous report to the master of {@code term}.
 *
 * @param tableNamesById the existing tables among those of the hot keys and slow requests
 */
public record ServerActivity(
    long term,
    String serverName,
    RequestReport requests,
    List<SplitReport> finishedSplits,
    Map<Long, String> tableNamesById) {}
