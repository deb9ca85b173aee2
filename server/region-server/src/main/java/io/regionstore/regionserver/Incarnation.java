package io.regionstore.regionserver;

import io.regionstore.log.WriteAheadLog;
import io.regionstore.region.RegionHost;
import io.regionstore.region.replication.Replicator;
import io.regionstore.runtime.OutageProbe;
import java.time.Duration;

/** A shard's membership of the cluster under one id, which is that of its log. */
record Incarnation(
    WriteAheadLog log, RegionHost host, Replicator replicator, OutageProbe barrierProbe) {

  /** A peer counts as unreachable once its probes have been unsuccessful for this long. */
  static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /** Without a quorum of its log's replicas, an incarnation cannot learn of its fence. */
  boolean mayBeDeposed() {
    return barrierProbe.hasOutageLongerThan(PROBE_TIMEOUT);
  }
}
