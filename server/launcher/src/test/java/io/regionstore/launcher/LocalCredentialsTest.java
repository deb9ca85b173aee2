package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.rpc.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalCredentialsTest {
  @Test
  void keepsCredentialsWhoseAuthorityKeysWereMovedAway(@TempDir Path directory) throws IOException {
    var credentials = new LocalCredentials(directory);
    var _ = credentials.prepareServerCredential();
    var expectedCertificate = Credential.load(credentials.getAdminDirectory()).getCertificate();
    Files.delete(directory.resolve("security/server-authority.pem"));
    Files.delete(directory.resolve("security/client-authority.pem"));

    var _ = credentials.prepareServerCredential();

    assertThat(Credential.load(credentials.getAdminDirectory()).getCertificate())
        .isEqualTo(expectedCertificate);
  }
}
