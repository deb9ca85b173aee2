package io.regionstore.monitoring;

import io.regionstore.master.status.ClusterStatusView;
import io.regionstore.protocol.SplitInTransition;
import io.regionstore.protocol.SplitReport;
import io.regionstore.protocol.SplitStep;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * A split in the console. {@code lineage} holds the known ancestors, oldest first, and then the
 * parent.
 */
record SplitView(
    String table,
    String server,
    SplitStep step,
    KeyView key,
    List<String> lineage,
    List<String> daughters,
    double durationMillis,
    double stallMillis,
    long ageSeconds) {
  private static final int MAX_ANCESTOR_COUNT = 3;

  static Page<SplitView> createPage(
      List<ClusterStatusView.Split> splits, LongFunction<String> getTableName, ConsoleQuery query) {
    var parentIdsByDaughterId = new HashMap<Long, Long>();
    for (ClusterStatusView.Split split : splits) {
      SplitInTransition plan = split.report().getSplit();
      listDaughterIds(plan).forEach(id -> parentIdsByDaughterId.put(id, plan.getParentId()));
    }
    return Page.selectPage(
        splits.stream()
            .filter(
                split ->
                    query.includesTable(getTableName.apply(split.report().getSplit().getTableId())))
            .toList(),
        query.splitPageIndex(),
        split -> fromSplit(split, getTableName, parentIdsByDaughterId));
  }

  private static SplitView fromSplit(
      ClusterStatusView.Split split,
      LongFunction<String> getTableName,
      Map<Long, Long> parentIdsByDaughterId) {
    SplitReport report = split.report();
    SplitInTransition plan = report.getSplit();
    return new SplitView(
        getTableName.apply(plan.getTableId()),
        split.serverName(),
        report.getStep(),
        KeyView.fromBytes(plan.getSplitKey()),
        Stream.iterate(plan.getParentId(), Objects::nonNull, parentIdsByDaughterId::get)
            .limit(MAX_ANCESTOR_COUNT + 1)
            .map(String::valueOf)
            .toList()
            .reversed(),
        listDaughterIds(plan).stream().map(String::valueOf).toList(),
        report.getDurationNanos() / 1e6,
        report.getStallNanos() / 1e6,
        split.age().toSeconds());
  }

  private static List<Long> listDaughterIds(SplitInTransition plan) {
    return plan.getSplitKey().isEmpty()
        ? List.of()
        : List.of(plan.getLowerDaughterId(), plan.getUpperDaughterId());
  }
}
