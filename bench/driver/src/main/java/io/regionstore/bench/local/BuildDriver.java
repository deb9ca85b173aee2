package io.regionstore.bench.local;

import io.regionstore.workload.ScenarioDriver;

/** A driver with the client of a {@link Build}. No type of that client appears in its methods. */
public interface BuildDriver extends ScenarioDriver, AutoCloseable {
  String getActiveMasterName();

  /** Returns whether {@code regionstore check} reports no under-replicated file. */
  boolean isFullyReplicated();

  @Override
  void close();
}
