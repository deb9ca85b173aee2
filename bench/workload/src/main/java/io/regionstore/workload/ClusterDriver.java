package io.regionstore.workload;

import java.util.List;
import java.util.Map;

/** The further calls that the stampede and reference debt benchmarks need from a store. */
public interface ClusterDriver extends StoreDriver {
  /**
   * How the clients of a {@link ClientGroup} differ from ordinary ones.
   *
   * @param hasOwnSockets whether each client opens its own connections
   * @param hasDefences if false, a client ignores the locations in rejections, and asks the master
   *     for one region per lookup
   */
  record GroupLayout(
      int clientCount, int threadCount, boolean hasOwnSockets, boolean hasDefences) {}

  /** Clients that share threads. Each has its own id, location cache and retry state. */
  interface ClientGroup extends AutoCloseable {
    List<TableConnection> getConnections();

    /** Returns the number of calls of each kind since the last call of this method. */
    Map<String, Long> takeCallCounts();

    @Override
    void close();
  }

  ClientGroup openClientGroup(String tableName, GroupLayout layout);

  /** Moves each of {@code regions} to a server other than its owner, and returns the move count. */
  int moveRegions(String tableName, List<Region> regions);

  /** Rewrites the files and references of every region. */
  void compactTable(String tableName);
}
