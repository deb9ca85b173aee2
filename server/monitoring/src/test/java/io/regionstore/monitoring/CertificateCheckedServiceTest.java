package io.regionstore.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.regionstore.rpc.Credential;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Service;
import io.regionstore.security.SecurityDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateCheckedServiceTest {
  private static final Service READY_SERVICE =
      new Service() {
        @Override
        public CompletableFuture<Void> start() {
          return Futures.completedVoid();
        }

        @Override
        public CompletableFuture<Void> stop() {
          return Futures.completedVoid();
        }
      };

  @Test
  void becomesUnreadyWhenItsCertificateExpires(@TempDir Path root) throws IOException {
    var directory = new SecurityDirectory(root.resolve("security"));
    directory.initialize(List.of("valid"), Duration.ofDays(1));
    var valid = Credential.load(directory.getServerDirectory("valid"));
    var expiring =
        Credential.load(directory.issueServer(List.of("expiring"), Duration.ofSeconds(6)));
    Instant expiry = expiring.getCertificate().getNotAfter().toInstant();

    await().forever().until(() -> Instant.now().isAfter(expiry));

    assertThat(new CertificateCheckedService(READY_SERVICE, valid).findUnreadyReason()).isEmpty();
    assertThat(new CertificateCheckedService(READY_SERVICE, valid).hasInvalidCertificate())
        .isFalse();
    assertThat(new CertificateCheckedService(READY_SERVICE, expiring).hasInvalidCertificate())
        .isTrue();
    assertThat(new CertificateCheckedService(READY_SERVICE, expiring).findUnreadyReason())
        .hasValueSatisfying(reason -> assertThat(reason).contains("expired at " + expiry));
  }
}
