package io.regionstore.launcher;

import io.regionstore.rpc.Credential;
import io.regionstore.runtime.Units;
import io.regionstore.security.Policies;
import io.regionstore.security.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The authorities and credentials of a local cluster, in its subdirectory {@code security}. */
final class LocalCredentials {
  private final SecurityDirectory directory;

  LocalCredentials(Path clusterDirectory) {
    this.directory = new SecurityDirectory(clusterDirectory.resolve("security"));
  }

  /** Creates what is missing, and returns the credential that all processes share. */
  Credential prepareServerCredential() throws IOException {
    Duration validity = Units.parseDuration(SecurityDirectory.DEFAULT_VALIDITY);
    if (!Files.exists(getServerDirectory())) {
      if (!directory.hasAuthorities()) {
        directory.initialize(List.of(), validity);
      }
      directory.issueServer(List.of(ProcessDefinition.HOST, "localhost"), validity);
    }
    return Credential.load(getServerDirectory());
  }

  Path getServerDirectory() {
    return directory.getServerDirectory(ProcessDefinition.HOST);
  }

  Path getAdminDirectory() {
    return directory.getClientDirectory(Policies.INITIAL_ADMIN_NAME);
  }
}
