package io.regionstore.workload;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The picocli options of the named workloads. */
public final class WorkloadOptions extends RunOptions {
  @Parameters(
      paramLabel = "NAME",
      converter = NameConverter.class,
      description = "One of: ${COMPLETION-CANDIDATES}.")
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  NamedWorkload workload;

  @Option(
      names = "--records",
      paramLabel = "N",
      converter = CountConverter.class,
      description = "Records to preload. Default: depends on the workload.")
  private int recordCount;

  @Option(
      names = "--closed-loop",
      paramLabel = "N",
      converter = InFlightCountConverter.class,
      description = "Operations in flight. Default: depends on the workload.")
  private int concurrency;

  /** Returns the options that {@code arguments} select, such as {@code "gets", "--seed", "2"}. */
  public static WorkloadOptions parseArguments(String... arguments) {
    return CommandLine.populateCommand(new WorkloadOptions(), arguments);
  }

  static final class NameConverter implements CommandLine.ITypeConverter<NamedWorkload> {
    @Override
    public NamedWorkload convert(String name) {
      List<NamedWorkload> workloads = List.of(NamedWorkload.values());
      return workloads.stream()
          .filter(workload -> workload.toString().equals(name))
          .findAny()
          .orElseThrow(
              () ->
                  new CommandLine.TypeConversionException(
                      "expected one of %s, got '%s'".formatted(workloads, name)));
    }
  }

  int getRecordCount() {
    return recordCount > 0 ? recordCount : workload.recordCount;
  }

  int getConcurrency() {
    return concurrency > 0 ? concurrency : workload.concurrency;
  }
}
