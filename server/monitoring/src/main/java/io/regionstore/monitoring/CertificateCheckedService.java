package io.regionstore.monitoring;

import io.regionstore.rpc.Credential;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.Service;
import io.regionstore.security.AccessControl;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A role that is not ready while its certificate is invalid, since no new connection succeeds. */
public record CertificateCheckedService(Service delegate, Credential credential)
    implements Service {
  /** {@code accessControl} is null without TLS. */
  public static Service wrapService(Service service, @Nullable AccessControl accessControl) {
    return accessControl == null
        ? service
        : new CertificateCheckedService(service, accessControl.getCredential());
  }

  @Override
  public CompletableFuture<Void> start() {
    return delegate.start();
  }

  @Override
  public CompletableFuture<Void> stop() {
    return delegate.stop();
  }

  @Override
  public Optional<String> findUnreadyReason() {
    return credential
        .findValidityError()
        .map(
            error ->
                error
                    + ". Renew it"
                    + credential.findReloadError().map(cause -> ": " + cause).orElse(""))
        .or(delegate::findUnreadyReason);
  }

  @Override
  public Collection<String> getAwaitedNodeNames() {
    return delegate.getAwaitedNodeNames();
  }

  @Override
  public Collection<String> getAwaitedDiskServerNames() {
    return delegate.getAwaitedDiskServerNames();
  }

  @Override
  public boolean isWarmingUp() {
    return delegate.isWarmingUp();
  }

  @Override
  public boolean hasInvalidCertificate() {
    return credential.findValidityError().isPresent();
  }

  @Override
  public boolean hasUnreachableRegions() {
    return delegate.hasUnreachableRegions();
  }

  @Override
  public boolean isHaltedByRollback() {
    return !hasInvalidCertificate() && delegate.isHaltedByRollback();
  }

  @Override
  public void reportMetrics(MetricSink sink) {
    delegate.reportMetrics(sink);
    sink.addGauge(
        "certificate.expiry.timestamp.seconds",
        "When the certificate in use expires",
        getExpirySeconds(credential.getCertificate()),
        "issuer",
        credential.getCertificate().getIssuerX500Principal().getName());
    for (X509Certificate authority : credential.listAuthorities()) {
      sink.addGauge(
          "authority.expiry.timestamp.seconds",
          "When a trusted authority expires",
          getExpirySeconds(authority),
          "authority",
          authority.getSubjectX500Principal().getName());
    }
    sink.addGauge(
        "credential.reload.failed",
        "1 while the credential's files are unusable",
        credential.findReloadError().isPresent() ? 1 : 0);
  }

  private static double getExpirySeconds(X509Certificate certificate) {
    return (double) certificate.getNotAfter().toInstant().getEpochSecond();
  }
}
