package io.regionstore.cli;

import io.regionstore.launcher.ProcessHooks;
import io.regionstore.launcher.Role;
import io.regionstore.launcher.ServerConfiguration;
import io.regionstore.launcher.ServerProcess;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "server",
    description =
        "Run one server process in the foreground. It logs to standard error, and SIGTERM makes it"
            + " hand over its work. REGIONSTORE_JAVA_OPTIONS sets JVM options such as -Xmx.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore server region-server --config /etc/regionstore/server.properties")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ServerCommand implements Runnable {
  @Parameters(
      paramLabel = "ROLE",
      converter = Converters.ToRole.class,
      description = "One of: ${COMPLETION-CANDIDATES}.")
  private Role role;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "A properties file. 'regionstore settings' lists the keys.")
  private Path configurationFile;

  @Override
  public void run() {
    ServerConfiguration configuration = ServerConfiguration.load(role, configurationFile);
    ServerProcess.runUntilExit(() -> configuration, ProcessHooks.NONE);
  }
}
