package io.regionstore.rpc;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Reads PEM files (RFC 7468). Every failure is an {@code INVALID_ARGUMENT} that names the file, and
 * never quotes its content.
 */
public final class PemFile {
  public static final String CERTIFICATE_LABEL = "CERTIFICATE";
  public static final String PRIVATE_KEY_LABEL = "PRIVATE KEY";

  private PemFile() {}

  /** Returns the certificates in {@code file}, of which there is at least one. */
  public static List<X509Certificate> readCertificates(Path file) {
    try {
      var factory = CertificateFactory.getInstance("X.509");
      var certificates = new ArrayList<X509Certificate>();
      for (byte[] block : readBlocks(file, CERTIFICATE_LABEL)) {
        certificates.add(
            (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
      }
      return List.copyOf(certificates);
    } catch (GeneralSecurityException | IllegalArgumentException malformed) {
      throw createError(file, "it has a malformed certificate");
    }
  }

  /** Returns the PKCS #8 key in {@code file}. Rejects a file that other users can access. */
  public static PrivateKey readPrivateKey(Path file, String algorithm) {
    checkOwnerOnly(file);
    try {
      return KeyFactory.getInstance(algorithm)
          .generatePrivate(new PKCS8EncodedKeySpec(readBlocks(file, PRIVATE_KEY_LABEL).get(0)));
    } catch (GeneralSecurityException | IllegalArgumentException malformed) {
      throw createError(file, "it has a malformed private key");
    }
  }

  static StoreException createError(Path file, String reason) {
    return new StoreException(
        ErrorCode.INVALID_ARGUMENT, "cannot use %s: %s".formatted(file, reason));
  }

  private static void checkOwnerOnly(Path file) {
    PosixFileAttributeView view = Files.getFileAttributeView(file, PosixFileAttributeView.class);
    try {
      String mode =
          view == null ? null : PosixFilePermissions.toString(view.readAttributes().permissions());
      if (mode != null && !mode.endsWith("------")) {
        throw createError(
            file,
            "it holds a private key, and other users have access (%s). Run chmod 600 on it"
                .formatted(mode));
      }
    } catch (IOException exception) {
      throw createError(file, exception.toString());
    }
  }

  private static List<byte[]> readBlocks(Path file, String label) {
    String text;
    try {
      text = Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException exception) {
      throw createError(file, exception.toString());
    }
    List<byte[]> blocks =
        Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END")
            .matcher(text)
            .results()
            .map(match -> Base64.getMimeDecoder().decode(match.group(1)))
            .toList();
    if (blocks.isEmpty()) {
      throw createError(file, "it has no " + label + " block");
    }
    return blocks;
  }
}
