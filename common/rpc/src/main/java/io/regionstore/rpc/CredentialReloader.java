package io.regionstore.rpc;

import io.regionstore.runtime.StoreException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the content of a credential directory current. It takes new files only after two equal
 * reads, because a copy may be in progress, and keeps the last content while they are unusable.
 * Thread-safe.
 */
final class CredentialReloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(CredentialReloader.class);

  /** Below the interval of 1 s at which each transport requests a read. */
  private static final Duration MIN_READ_INTERVAL = Duration.ofMillis(800);

  private final Path directory;
  private final AtomicBoolean isReading = new AtomicBoolean();
  private final PeerConnections peerConnections =
      new PeerConnections(certificate -> getContent().isTrustedCertificate(certificate));
  private volatile CredentialContent content;
  private volatile Consumer<X509Certificate> certificateCheck = certificate -> {};
  private volatile Optional<String> error = Optional.empty();
  private volatile long lastReadNanos = System.nanoTime();

  /** Accessed only while {@link #isReading}. */
  private CredentialContent lastReadContent;

  CredentialReloader(Path directory) {
    this.directory = directory;
    content = CredentialContent.readDirectory(directory);
    lastReadContent = content;
  }

  CredentialContent getContent() {
    return content;
  }

  PeerConnections getPeerConnections() {
    return peerConnections;
  }

  Optional<String> findError() {
    return error;
  }

  void setCertificateCheck(Consumer<X509Certificate> certificateCheck) {
    this.certificateCheck = certificateCheck;
  }

  /** Reads the files on {@code executor}, unless a read is running or recent. */
  void requestRead(Executor executor) {
    if (System.nanoTime() - lastReadNanos >= MIN_READ_INTERVAL.toNanos()
        && !isReading.getAndSet(true)) {
      lastReadNanos = System.nanoTime();
      try {
        executor.execute(this::readFiles);
      } catch (RejectedExecutionException closedTransport) {
        isReading.set(false);
      }
    }
  }

  private void readFiles() {
    try {
      CredentialContent newContent = CredentialContent.readDirectory(directory);
      if (newContent.equals(lastReadContent) && !newContent.equals(content)) {
        replaceContent(newContent);
      }
      lastReadContent = newContent;
      error = Optional.empty();
    } catch (StoreException failure) {
      Optional<String> newError = Optional.ofNullable(failure.getMessage());
      if (!newError.equals(error)) {
        LOGGER.warn("Keeping the previous credential: {}", failure.getMessage());
      }
      error = newError;
    } finally {
      isReading.set(false);
    }
  }

  private void replaceContent(CredentialContent newContent) {
    Optional<String> renewalError = newContent.findRenewalError(content);
    if (renewalError.isPresent()) {
      throw PemFile.createError(directory, renewalError.get());
    }
    certificateCheck.accept(newContent.certificate());
    content = newContent;
    LOGGER.info(
        "Reloaded the credential {}, with expiry={} serverAuthorityCount={}",
        directory,
        newContent.certificate().getNotAfter().toInstant(),
        newContent.serverAuthorities().size());
    peerConnections.closeUntrustedConnections();
  }
}
