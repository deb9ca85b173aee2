package io.regionstore.cli;

import io.regionstore.bench.BenchCommand;
import io.regionstore.faulttest.FaultTestCommand;
import io.regionstore.launcher.ServerProcess;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The regionstore command. Exit status: 0 for success, 1 for failure, 2 for wrong usage. */
@Command(
    name = "regionstore",
    description = "A distributed table store whose regions split under live traffic.",
    synopsisSubcommandLabel = "COMMAND",
    footerHeading = "%nExample:%n",
    footer = {
      "  regionstore cluster start",
      "  regionstore table create vehicles --family status",
      "  regionstore put vehicles van-7 status:depot=north",
      "  regionstore get vehicles van-7",
      "  regionstore cluster stop"
    })
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          ClusterCommands.class,
          ServerCommand.class,
          SettingsCommand.class,
          LimitCommands.class,
          TableCommands.class,
          WriteCommands.Put.class,
          WriteCommands.Delete.class,
          WriteCommands.DeleteRange.class,
          WriteCommands.Increment.class,
          ReadCommands.Get.class,
          ReadCommands.ScanRows.class,
          ReadCommands.Count.class,
          AggregateCommand.class,
          ChangesCommand.class,
          TransferCommands.Import.class,
          TransferCommands.Export.class,
          RegionCommands.class,
          SnapshotCommands.class,
          BackupCommands.class,
          NodeCommands.class,
          ClockCommands.class,
          UpgradeCommands.class,
          ReplicationCommands.class,
          CheckCommand.class,
          SecurityCommands.class,
          BenchCommand.class,
          FaultTestCommand.class,
          CompletionCommand.class,
          DemoCommand.class);
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean isHelpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean isVersionRequested;

  private Main() {}

  public static void main(String[] arguments) {
    System.exit(
        execute(new StandardWriter(new StandardOutput()), createWriter(System.err), arguments));
  }

  /** Runs one command, and returns its exit status. */
  static int execute(PrintWriter output, PrintWriter errors, String... arguments) {
    // The JVM has replaced the original bytes, so two different keys would become the same.
    if (Arrays.stream(arguments).anyMatch(text -> text.indexOf(REPLACEMENT_CHARACTER) >= 0)) {
      errors.println("error: an argument is not valid UTF-8. Write other bytes as \\xNN");
      return ExitCode.USAGE;
    }
    int exitStatus = createCommandLine(arguments).setOut(output).setErr(errors).execute(arguments);
    try {
      StandardWriter.checkOutput(output);
    } catch (IOException failure) {
      if (exitStatus == ExitCode.OK) {
        errors.println("error: " + failure.getMessage());
        return ExitCode.SOFTWARE;
      }
    }
    return exitStatus;
  }

  /**
   * Returns the parser for {@code arguments}. It has only the subcommand that they name, if any,
   * because picocli's reflection over all subcommands takes longer than most commands do.
   */
  static CommandLine createCommandLine(String... arguments) {
    String requestedName = arguments.length == 0 ? "" : arguments[0];
    List<Class<?>> subcommands =
        SUBCOMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(requestedName))
            .toList();
    var commandLine = new CommandLine(new Main());
    (subcommands.isEmpty() ? SUBCOMMANDS : subcommands).forEach(commandLine::addSubcommand);
    CommandLine bench = commandLine.getSubcommands().get("bench");
    if (bench != null) {
      bench.addSubcommand(LocalBenchCommand.class);
      bench.addSubcommand(ControlPlaneBenchCommand.class);
    }
    commandLine.getCommandSpec().version("regionstore " + ServerProcess.getVersion());
    return commandLine
        .setExpandAtFiles(false) // A row key may start with @.
        .setPosixClusteredShortOptionsAllowed(false) // Or a key such as -hX would request help.
        .registerConverter(Path.class, new Converters.ToPath())
        .setUsageHelpWidth(100)
        .setParameterExceptionHandler((failure, _) -> reportUsageError(failure))
        .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command));
  }

  private static int reportUsageError(ParameterException failure) {
    PrintWriter errors = failure.getCommandLine().getErr();
    errors.println("error: " + failure.getMessage());
    CommandLine.UnmatchedArgumentException.printSuggestions(failure, errors);
    if (failure.getCommandLine().getSubcommands().isEmpty()) {
      errors.printf(
          "Run '%s --help' for usage.%n",
          failure.getCommandLine().getCommandSpec().qualifiedName());
    } else {
      failure.getCommandLine().usage(errors);
    }
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception failure, CommandLine command) {
    PrintWriter errors = command.getErr();
    switch (Futures.unwrap(failure)) {
      case StoreException expected -> errors.println("error: " + expected.getMessage());
      case IOException expected -> errors.println("error: " + expected);
      case UncheckedIOException expected -> errors.println("error: " + expected.getCause());
      case Throwable wrapper when wrapper.getCause() instanceof StoreException ->
          errors.println("error: " + wrapper.getMessage());
      case Throwable defect -> defect.printStackTrace(errors);
    }
    return ExitCode.SOFTWARE;
  }

  private static PrintWriter createWriter(OutputStream stream) {
    return new PrintWriter(
        new BufferedWriter(new OutputStreamWriter(stream, StandardCharsets.UTF_8)),
        /* autoFlush= */ true);
  }
}
