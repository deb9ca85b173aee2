package io.regionstore.security;

import static io.regionstore.security.SecurityDirectory.AUTHORITY_FILE_NAMES;
import static io.regionstore.security.SecurityDirectory.CLIENT_AUTHORITY_FILE_NAME;
import static io.regionstore.security.SecurityDirectory.CLIENT_AUTHORITY_NAME;
import static io.regionstore.security.SecurityDirectory.NEXT_PREFIX;
import static io.regionstore.security.SecurityDirectory.PREVIOUS_PREFIX;
import static io.regionstore.security.SecurityDirectory.SERVER_AUTHORITY_FILE_NAME;
import static io.regionstore.security.SecurityDirectory.SERVER_AUTHORITY_NAME;
import static io.regionstore.security.SecurityDirectory.readCertificate;
import static io.regionstore.security.SecurityDirectory.writeIdentity;

import io.regionstore.rpc.Credential;
import io.regionstore.runtime.DurableFiles;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Replaces both authorities of a {@link SecurityDirectory} in three steps. The credentials of
 * consecutive steps accept each other.
 */
public final class AuthorityReplacement {
  private final SecurityDirectory issuer;
  private final Path directory;

  public AuthorityReplacement(SecurityDirectory issuer) {
    this.issuer = issuer;
    directory = issuer.getPath();
  }

  /**
   * Creates the next authorities, and makes every credential trust them too. Like the two later
   * steps, it may be repeated, and returns the directories of the credentials.
   */
  public List<Path> prepareReplacement() throws IOException {
    issuer.checkHasAuthorities();
    StoreException.checkArgument(
        !hasAuthorityWithPrefix(PREVIOUS_PREFIX),
        "a replacement is in progress: its next step is 'finish'");
    String id = UUID.randomUUID().toString();
    for (String fileName : AUTHORITY_FILE_NAMES) {
      String commonName =
          (fileName.equals(SERVER_AUTHORITY_FILE_NAME)
                  ? SERVER_AUTHORITY_NAME
                  : CLIENT_AUTHORITY_NAME)
              + id;
      if (!Files.exists(directory.resolve(NEXT_PREFIX + fileName))) {
        writeIdentity(
            directory.resolve(NEXT_PREFIX + fileName),
            () -> CertificateAuthority.createRoot(commonName));
      }
    }
    return rewriteTrustFiles();
  }

  /**
   * Lets the next authorities issue every credential again, with a new key and the same names and
   * expiry.
   */
  public List<Path> switchAuthorities() throws IOException {
    issuer.checkHasAuthorities();
    StoreException.checkArgument(
        hasAuthorityWithPrefix(NEXT_PREFIX) || hasAuthorityWithPrefix(PREVIOUS_PREFIX),
        "no replacement is in progress: its first step is 'prepare'");
    for (String fileName : AUTHORITY_FILE_NAMES) {
      if (Files.exists(directory.resolve(NEXT_PREFIX + fileName))) {
        issuer.copyCertificates(List.of(fileName), directory.resolve(PREVIOUS_PREFIX + fileName));
        Files.move(
            directory.resolve(NEXT_PREFIX + fileName),
            directory.resolve(fileName),
            StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncDirectory(directory);
      }
    }
    List<Path> credentials = listCredentials();
    for (Path credential : credentials) {
      X509Certificate certificate =
          readCertificate(credential.resolve(Credential.IDENTITY_FILE_NAME));
      if (!hasCurrentIssuer(credential)) {
        issuer.issueCredential(
            getAuthorityFileName(credential),
            credential,
            CertificateNames.getCommonName(certificate),
            CertificateNames.listHosts(certificate),
            certificate.getNotAfter().toInstant());
      }
    }
    return credentials;
  }

  /** Removes the previous authorities from every credential. */
  public List<Path> finishReplacement() throws IOException {
    issuer.checkHasAuthorities();
    StoreException.checkArgument(
        !hasAuthorityWithPrefix(NEXT_PREFIX)
            && listCredentials().stream().allMatch(this::hasCurrentIssuer),
        "not every credential is from the new authorities: the next step is 'switch'");
    for (String fileName : AUTHORITY_FILE_NAMES) {
      Files.deleteIfExists(directory.resolve(PREVIOUS_PREFIX + fileName));
    }
    DurableFiles.syncDirectory(directory);
    return rewriteTrustFiles();
  }

  private boolean hasAuthorityWithPrefix(String prefix) {
    return AUTHORITY_FILE_NAMES.stream()
        .anyMatch(fileName -> Files.exists(directory.resolve(prefix + fileName)));
  }

  private boolean hasCurrentIssuer(Path credential) {
    return readCertificate(credential.resolve(Credential.IDENTITY_FILE_NAME))
        .getIssuerX500Principal()
        .equals(
            readCertificate(directory.resolve(getAuthorityFileName(credential)))
                .getSubjectX500Principal());
  }

  private String getAuthorityFileName(Path credential) {
    return issuer.isServerDirectory(credential)
        ? SERVER_AUTHORITY_FILE_NAME
        : CLIENT_AUTHORITY_FILE_NAME;
  }

  private List<Path> listCredentials() throws IOException {
    var credentials = new ArrayList<Path>();
    for (Path parent : List.of(directory.resolve("servers"), directory.resolve("clients"))) {
      try (Stream<Path> children = Files.exists(parent) ? Files.list(parent) : Stream.empty()) {
        children
            .filter(child -> Files.exists(child.resolve(Credential.IDENTITY_FILE_NAME)))
            .sorted()
            .forEach(credentials::add);
      }
    }
    return credentials;
  }

  private List<Path> rewriteTrustFiles() throws IOException {
    List<Path> credentials = listCredentials();
    for (Path credential : credentials) {
      issuer.writeTrustFiles(credential);
    }
    return credentials;
  }
}
