package io.regionstore.region.maintenance;

import io.regionstore.region.core.Region;
import io.regionstore.storage.CompactionPlan;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/** The plans that have not started, most useful first, and then oldest region first. */
final class CompactionQueue {
  /**
   * What is due for a region whose record is at {@code recordVersion}.
   *
   * @param regionNumber orders the regions by their first assessment
   */
  record Assessment(
      Region region,
      long regionNumber,
      long recordVersion,
      long expiryNanos,
      Optional<CompactionPlan> plan) {}

  private final NavigableSet<Assessment> assessments =
      new TreeSet<>(
          Comparator.<Assessment>comparingDouble(
                  assessment -> -assessment.plan.orElseThrow().priority())
              .thenComparingLong(Assessment::regionNumber));
  private long inputBytes;

  /** Adds an assessment that has a plan. */
  void addAssessment(Assessment assessment) {
    assessments.add(assessment);
    inputBytes += assessment.plan.orElseThrow().getInputBytes();
  }

  void removeAssessment(Assessment assessment) {
    if (assessment.plan.isPresent() && assessments.remove(assessment)) {
      inputBytes -= assessment.plan.get().getInputBytes();
    }
  }

  Optional<Assessment> findFirst() {
    return assessments.isEmpty() ? Optional.empty() : Optional.of(assessments.first());
  }

  long getInputBytes() {
    return inputBytes;
  }
}
