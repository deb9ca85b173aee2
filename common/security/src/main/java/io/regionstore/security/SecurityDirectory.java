package io.regionstore.security;

import static java.util.Objects.requireNonNull;

import io.netty.util.NetUtil;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.PemFile;
import io.regionstore.runtime.DurableFiles;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.security.CertificateAuthority.Identity;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * A cluster's two certificate authorities, and the credentials that they have issued. Only the
 * owner has access to any file in it.
 *
 * <pre>
 * server-authority.pem  the private key and certificate that sign server certificates
 * client-authority.pem  the same for client certificates
 * next-*, previous-*    the other authorities during an {@link AuthorityReplacement}
 * servers/HOST/         a server's {@link Credential}
 * clients/NAME/         a client's {@link Credential}
 * </pre>
 *
 * <p>Because the authorities are separate, a port that trusts only the first, as ZooKeeper's do,
 * rejects every client in the handshake.
 */
public final class SecurityDirectory {
  public static final String DEFAULT_VALIDITY = "730d";

  static final String SERVER_AUTHORITY_FILE_NAME = "server-authority.pem";
  static final String CLIENT_AUTHORITY_FILE_NAME = "client-authority.pem";
  static final List<String> AUTHORITY_FILE_NAMES =
      List.of(CLIENT_AUTHORITY_FILE_NAME, SERVER_AUTHORITY_FILE_NAME);
  static final String SERVER_AUTHORITY_NAME = "regionstore servers ";
  static final String CLIENT_AUTHORITY_NAME = "regionstore clients ";
  static final String NEXT_PREFIX = "next-";
  static final String PREVIOUS_PREFIX = "previous-";
  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9:][A-Za-z0-9.:-]{0,252}");
  private static final FileAttribute<?> OWNER_ONLY_DIRECTORY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
  private static final FileAttribute<?> OWNER_ONLY_FILE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private final Path directory;

  public SecurityDirectory(Path directory) {
    this.directory = directory.toAbsolutePath().normalize();
  }

  Path getPath() {
    return directory;
  }

  public boolean hasAuthorities() {
    return Files.exists(directory.resolve(SERVER_AUTHORITY_FILE_NAME));
  }

  /**
   * Creates the authorities, the initial administrator's credential, and one server credential per
   * element of {@code hosts}. Throws {@code ALREADY_EXISTS} instead of replacing an authority.
   */
  public void initialize(List<String> hosts, Duration validity) throws IOException {
    if (hasAuthorities()) {
      throw new StoreException(
          ErrorCode.ALREADY_EXISTS,
          "%s already has certificate authorities. 'regionstore security issue-server' and 'issue-client' add credentials"
              .formatted(directory));
    }
    if (Files.exists(directory.resolve("clients")) || Files.exists(directory.resolve("servers"))) {
      throw new StoreException(
          ErrorCode.ALREADY_EXISTS,
          "%s has credentials, but no %s. Put the authorities' files back, or use a new directory"
              .formatted(directory, SERVER_AUTHORITY_FILE_NAME));
    }
    hosts.forEach(SecurityDirectory::checkHost);
    StoreException.checkArgument(
        validity.compareTo(CertificateAuthority.AUTHORITY_VALIDITY) < 0,
        "the validity is %d days, and must be below the %d days of an authority"
            .formatted(validity.toDays(), CertificateAuthority.AUTHORITY_VALIDITY.toDays()));
    String clusterId = UUID.randomUUID().toString();

    // The server authority comes last, because hasAuthorities tests for it.
    writeIdentity(
        directory.resolve(CLIENT_AUTHORITY_FILE_NAME),
        () -> CertificateAuthority.createRoot(CLIENT_AUTHORITY_NAME + clusterId));
    writeIdentity(
        directory.resolve(SERVER_AUTHORITY_FILE_NAME),
        () -> CertificateAuthority.createRoot(SERVER_AUTHORITY_NAME + clusterId));
    issueClient(Policies.INITIAL_ADMIN_NAME, validity);
    for (String host : hosts) {
      issueServer(List.of(host), validity);
    }
  }

  public Path getServerDirectory(String host) {
    return directory.resolve("servers").resolve(host);
  }

  public Path getClientDirectory(String clientName) {
    return directory.resolve("clients").resolve(clientName);
  }

  /**
   * Issues or renews the credential of a machine with the names {@code hosts}. Returns its
   * directory.
   */
  public Path issueServer(List<String> hosts, Duration validity) throws IOException {
    hosts.forEach(SecurityDirectory::checkHost);
    Path target = getServerDirectory(hosts.getFirst());
    issueCredential(
        SERVER_AUTHORITY_FILE_NAME,
        target,
        "regionstore server",
        hosts,
        Instant.now().plus(validity));

    return target;
  }

  /** Issues or renews the credential of {@code clientName}. Returns its directory. */
  public Path issueClient(String clientName, Duration validity) throws IOException {
    Policies.checkClientName(clientName);
    Path target = getClientDirectory(clientName);
    issueCredential(
        CLIENT_AUTHORITY_FILE_NAME, target, clientName, List.of(), Instant.now().plus(validity));
    return target;
  }

  boolean isServerDirectory(Path credential) {
    return credential.startsWith(directory.resolve("servers"));
  }

  void writeTrustFiles(Path credential) throws IOException {
    copyCertificates(
        listTrustedFileNames(SERVER_AUTHORITY_FILE_NAME),
        credential.resolve(Credential.SERVER_CA_FILE_NAME));
    if (isServerDirectory(credential)) {
      copyCertificates(
          listTrustedFileNames(CLIENT_AUTHORITY_FILE_NAME),
          credential.resolve(Credential.CLIENT_CA_FILE_NAME));
    }
  }

  private List<String> listTrustedFileNames(String authorityFileName) {
    return Stream.of("", NEXT_PREFIX, PREVIOUS_PREFIX)
        .filter(
            prefix ->
                prefix.isEmpty() || Files.exists(directory.resolve(prefix + authorityFileName)))
        .map(prefix -> prefix + authorityFileName)
        .toList();
  }

  static X509Certificate readCertificate(Path file) {
    return PemFile.readCertificates(file).getFirst();
  }

  void checkHasAuthorities() {
    if (!hasAuthorities()) {
      throw new StoreException(
          ErrorCode.NOT_FOUND,
          "%s has no certificate authorities. Run 'regionstore security init', or name another --directory"
              .formatted(directory));
    }
  }

  void issueCredential(
      String authorityFileName, Path target, String commonName, List<String> hosts, Instant expiry)
      throws IOException {
    checkHasAuthorities();
    Path authorityFile = directory.resolve(authorityFileName);
    var authority =
        new CertificateAuthority(
            new Identity(
                PemFile.readCertificates(authorityFile).getFirst(),
                PemFile.readPrivateKey(authorityFile, "EC")));
    writeIdentity(
        target.resolve(Credential.IDENTITY_FILE_NAME),
        () -> authority.issueIdentity(commonName, hosts, expiry));
    writeTrustFiles(target);
  }

  interface IdentityFactory {
    Identity createIdentity() throws IOException, GeneralSecurityException;
  }

  static void writeIdentity(Path file, IdentityFactory factory) throws IOException {
    try {
      Identity identity = factory.createIdentity();
      writePemFile(
          file,
          new PemObject(PemFile.PRIVATE_KEY_LABEL, identity.privateKey().getEncoded()),
          new PemObject(PemFile.CERTIFICATE_LABEL, identity.certificate().getEncoded()));
    } catch (GeneralSecurityException exception) {
      throw new IOException("cannot create " + file, exception);
    }
  }

  void copyCertificates(List<String> authorityFileNames, Path target) throws IOException {
    try {
      var blocks = new ArrayList<PemObject>();
      for (String fileName : authorityFileNames) {
        blocks.add(
            new PemObject(
                PemFile.CERTIFICATE_LABEL,
                readCertificate(directory.resolve(fileName)).getEncoded()));
      }
      writePemFile(target, blocks.toArray(PemObject[]::new));
    } catch (GeneralSecurityException exception) {
      throw new IOException("cannot create " + target, exception);
    }
  }

  private static void writePemFile(Path file, PemObject... blocks) throws IOException {
    var text = new StringWriter();
    try (var writer = new PemWriter(text)) {
      for (PemObject block : blocks) {
        writer.writeObject(block);
      }
    }
    DurableFiles.createDirectories(requireNonNull(file.getParent()), OWNER_ONLY_DIRECTORY);
    DurableFiles.replaceFile(
        file, text.toString().getBytes(StandardCharsets.US_ASCII), OWNER_ONLY_FILE);
  }

  private static void checkHost(String host) {
    if (!HOST.matcher(host).matches()
        || (host.contains(":") && !NetUtil.isValidIpV6Address(host))) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "invalid host '%s': expected a host name or an IP address, without a port"
              .formatted(host));
    }
  }
}
