package io.regionstore.rpc;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * The files of a {@link Credential} at one moment. {@code clientAuthorities} is empty for a client.
 */
record CredentialContent(
    X509Certificate certificate,
    PrivateKey privateKey,
    List<X509Certificate> serverAuthorities,
    List<X509Certificate> clientAuthorities) {

  /** Throws {@code INVALID_ARGUMENT} if a file is missing or malformed. */
  static CredentialContent readDirectory(Path directory) {
    Path identityFile = directory.resolve(Credential.IDENTITY_FILE_NAME);
    Path clientAuthorityFile = directory.resolve(Credential.CLIENT_CA_FILE_NAME);
    X509Certificate certificate = PemFile.readCertificates(identityFile).get(0);
    return new CredentialContent(
        certificate,
        PemFile.readPrivateKey(identityFile, certificate.getPublicKey().getAlgorithm()),
        PemFile.readCertificates(directory.resolve(Credential.SERVER_CA_FILE_NAME)),
        Files.exists(clientAuthorityFile)
            ? PemFile.readCertificates(clientAuthorityFile)
            : List.of());
  }

  boolean isServerCertificate(X509Certificate peerCertificate) {
    return serverAuthorities.stream().anyMatch(authority -> isSignedBy(peerCertificate, authority));
  }

  boolean isTrustedCertificate(X509Certificate peerCertificate) {
    return isServerCertificate(peerCertificate)
        || clientAuthorities.stream().anyMatch(authority -> isSignedBy(peerCertificate, authority));
  }

  Optional<String> findValidityError() {
    Instant now = Instant.now();
    Instant notBefore = certificate.getNotBefore().toInstant();
    Instant notAfter = certificate.getNotAfter().toInstant();
    if (now.isAfter(notAfter)) {
      return Optional.of("the certificate expired at " + notAfter);
    }
    return now.isBefore(notBefore)
        ? Optional.of(
            "the certificate is valid from %s, and the clock shows %s".formatted(notBefore, now))
        : Optional.empty();
  }

  /** Describes why a process that uses {@code previous} must not switch to this content. */
  Optional<String> findRenewalError(CredentialContent previous) {
    if (!certificate
        .getSubjectX500Principal()
        .equals(previous.certificate.getSubjectX500Principal())) {
      return Optional.of(
          "the certificate is for %s, expected %s"
              .formatted(
                  certificate.getSubjectX500Principal(),
                  previous.certificate.getSubjectX500Principal()));
    }
    if (previous.isServerCertificate(previous.certificate) && !isServerCertificate(certificate)) {
      return Optional.of(
          "no authority in " + Credential.SERVER_CA_FILE_NAME + " has signed the certificate");
    }
    if (clientAuthorities.isEmpty() && !previous.clientAuthorities.isEmpty()) {
      return Optional.of(Credential.CLIENT_CA_FILE_NAME + " is missing");
    }
    return hasMatchingKey()
        ? findValidityError()
        : Optional.of("the private key does not match the certificate");
  }

  /**
   * Returns whether an outbound connection that was opened with {@code previous} must be replaced,
   * because one of its ends is about to lose the other's trust, or has lost it. A client's
   * connection also ends at the expiry of its certificate, and a server's does not.
   */
  boolean outdatesConnectionsOf(CredentialContent previous) {
    return !serverAuthorities.containsAll(previous.serverAuthorities)
        || !certificate
            .getIssuerX500Principal()
            .equals(previous.certificate.getIssuerX500Principal())
        || (!certificate.equals(previous.certificate) && !isServerCertificate(certificate));
  }

  private boolean hasMatchingKey() {
    String algorithm =
        switch (privateKey.getAlgorithm()) {
          case "EC" -> "SHA256withECDSA";
          case "RSA" -> "SHA256withRSA";
          default -> privateKey.getAlgorithm();
        };
    try {
      Signature signer = Signature.getInstance(algorithm);
      signer.initSign(privateKey);
      byte[] signature = signer.sign();
      signer.initVerify(certificate.getPublicKey());
      return signer.verify(signature);
    } catch (GeneralSecurityException unusableKey) {
      return false;
    }
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
    if (!certificate.getIssuerX500Principal().equals(authority.getSubjectX500Principal())) {
      return false;
    }
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException invalidSignature) {
      return false;
    }
  }

  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().getName(); // Never the key.
  }
}
