package io.regionstore.commandsupport;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The picocli mixin that prints a command's results to standard output in the requested format.
 *
 * <p>A result is a record or a map. A record's components become fields with snake_case names.
 */
public final class OutputArguments {
  private enum Format {
    TEXT,
    JSON;

    /** Returns the spelling that picocli accepts and lists in its errors. */
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  private CommandSpec command;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "text (the default), or json for one JSON object per line.")
  private Format format = Format.TEXT;

  public boolean isJson() {
    return format == Format.JSON;
  }

  /** Prints {@code result} as one JSON line, or as one line of text per field. */
  public void printResult(Object result) {
    printResult(result, () -> ResultFormats.formatFields(result));
  }

  /** Prints {@code result} as one JSON line, or else the text from {@code textFormatter}. */
  public void printResult(Object result, Supplier<String> textFormatter) {
    printLine(isJson() ? ResultFormats.formatJson(result) : textFormatter.get());
  }

  /** Prints one JSON line per result, or a text table with one column per field. */
  public void printTable(List<?> results) {
    if (isJson()) {
      results.forEach(result -> printLine(ResultFormats.formatJson(result)));
    } else if (!results.isEmpty()) {
      printLine(ResultFormats.formatTable(results));
    }
  }

  /** Prints {@code message} to standard error. */
  public void printProgress(String message) {
    PrintWriter standardError = command.commandLine().getErr();
    standardError.println(message);
    standardError.flush();
  }

  /** Flushes standard output, and returns whether it has failed, as it does on a closed pipe. */
  public boolean hasOutputFailed() {
    return command.commandLine().getOut().checkError();
  }

  private void printLine(String line) {
    command.commandLine().getOut().println(line);
  }
}
