package io.regionstore.master;

import io.regionstore.protocol.RequestReport;

/** What one region server has done since its previous report to the master of {@code term}. */
public record ServerActivity(
    long term, String serverName, RequestReport requests, int finishedSplitCount) {}
