package io.regionstore.commandsupport;

import io.regionstore.rpc.Credential;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The picocli mixin that gives a command its credential. */
public final class CredentialArguments {
  @Option(
      names = "--credential",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:REGIONSTORE_CREDENTIAL}",
      description = "The credential for a cluster that uses TLS. Default: REGIONSTORE_CREDENTIAL.")
  private @Nullable Path credentialDirectory;

  /** Loads the credential. Returns null if none is given. */
  public @Nullable Credential loadCredential() {
    return credentialDirectory == null || credentialDirectory.toString().isBlank()
        ? null
        : Credential.load(credentialDirectory);
  }
}
