package io.regionstore.cli;

import io.regionstore.client.ClientOptions;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.commandsupport.ClientArguments;
import io.regionstore.options.ParsingConverter;
import io.regionstore.rpc.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that talks to a running cluster. */
@Command(footerHeading = "%nExample:%n")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
abstract class ConnectedCommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin private ClientArguments connection;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = ParsingConverter.ToDuration.class,
      description = "How long to retry an operation, up to 2m. Default: 30s.")
  private @Nullable Duration timeout;

  List<Address> getSeeds() {
    return connection.getSeeds();
  }

  /** Does the command's work. An exception makes the exit status 1. */
  abstract void execute(RegionStoreClient client) throws IOException;

  @Override
  public final Integer call() throws IOException {
    ClientOptions options =
        ClientOptions.forSeeds(connection.getSeeds()).withCredential(connection.loadCredential());
    if (timeout != null) {
      options = options.withOperationTimeout(timeout).withConnectTimeout(timeout);
    }
    try (var client = RegionStoreClient.connect(options)) {
      execute(client);
    }
    return ExitCode.OK;
  }
}
