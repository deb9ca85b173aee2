package io.regionstore.compare;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.regionstore.workload.Report;
import java.io.IOException;

/** Prints reports as {@code regionstore bench --format json} does. */
final class JsonReports {
  private JsonReports() {}

  /** Prints {@code report} as one line, and returns the exit code: 1 if it has a violation. */
  static int printReport(Report report) throws IOException {
    System.out.println(new ObjectMapper().writeValueAsString(report.getFields()));
    return report.getViolationCount() == 0 ? 0 : 1;
  }
}
