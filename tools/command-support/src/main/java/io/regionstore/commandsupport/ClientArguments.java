package io.regionstore.commandsupport;

import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The picocli mixin that tells a command where the cluster is. */
public final class ClientArguments {
  /** The masters and the first region server of a local cluster on the default base port. */
  public static final String DEFAULT_SEEDS = "127.0.0.1:7400,127.0.0.1:7402,127.0.0.1:7404";

  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  private CommandSpec command;

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT,...",
      defaultValue = "${env:REGIONSTORE_SEEDS}",
      description =
          "Addresses of masters or region servers. Default: REGIONSTORE_SEEDS, or else the local"
              + " cluster on the default port.")
  private @Nullable String seeds;

  @Mixin private CredentialArguments credential = new CredentialArguments();

  /** Loads the credential. Returns null if none is given. */
  public @Nullable Credential loadCredential() {
    return credential.loadCredential();
  }

  /** Returns the seed addresses, or throws a usage error if they are malformed. */
  public List<Address> getSeeds() {
    try {
      return Address.parseList(seeds == null || seeds.isBlank() ? DEFAULT_SEEDS : seeds);
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(
          command.commandLine(),
          "Invalid value for --seeds or REGIONSTORE_SEEDS: " + exception.getMessage(),
          exception);
    }
  }
}
