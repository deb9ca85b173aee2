package io.regionstore.protocol;

/** Builds the {@link CheckReport} of a check that could not run. */
public final class CheckReports {
  /** Released clients also decode this value of an unsigned field as -1. */
  private static final int UNKNOWN_COUNT = -1;

  private CheckReports() {}

  /** No count is 0, which would tell an operator that a file server may be stopped. */
  public static CheckReport createUnverifiedReport(String violation) {
    return CheckReport.newBuilder()
        .addViolations(violation)
        .setSplitsInTransition(UNKNOWN_COUNT)
        .setUnderReplicatedFiles(UNKNOWN_COUNT)
        .setGarbageFiles(UNKNOWN_COUNT)
        .setErasureCodedFiles(UNKNOWN_COUNT)
        .setLogicalBytes(UNKNOWN_COUNT)
        .setDiskBytes(UNKNOWN_COUNT)
        .build();
  }
}
