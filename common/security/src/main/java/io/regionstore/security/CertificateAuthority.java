package io.regionstore.security;

import io.netty.util.NetUtil;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Signs certificates with ECDSA on the P-256 curve. */
final class CertificateAuthority {
  /** A certificate and the private key of its subject. */
  record Identity(X509Certificate certificate, PrivateKey privateKey) {
    @Override
    public String toString() {
      return certificate.getSubjectX500Principal().getName(); // Never the key.
    }
  }

  /** A machine whose clock is behind, even reset by a power loss, must accept a certificate. */
  private static final Instant VALIDITY_START = Instant.EPOCH;

  static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
  private static final int SERIAL_NUMBER_BITS = 127;

  private final Identity identity;

  CertificateAuthority(Identity identity) {
    this.identity = identity;
  }

  /** Returns a self-signed identity that can sign certificates, but no further authority. */
  static Identity createRoot(String commonName) throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    X500Name name = createName(commonName);
    X509v3CertificateBuilder certificate =
        startCertificate(name, name, keys.getPublic(), Instant.now().plus(AUTHORITY_VALIDITY))
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new Identity(signCertificate(certificate, keys.getPrivate()), keys.getPrivate());
  }

  /** Issues a server's identity for {@code hosts}, or a client's if there are none. */
  Identity issueIdentity(String commonName, List<String> hosts, Instant expiry)
      throws IOException, GeneralSecurityException {
    X509Certificate issuer = identity.certificate();
    if (expiry.isAfter(issuer.getNotAfter().toInstant())) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "the certificate would expire at %s, after its authority (%s)"
              .formatted(expiry, issuer.getNotAfter().toInstant()));
    }
    KeyPair keys = generateKeys();
    KeyPurposeId[] purposes =
        hosts.isEmpty()
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
    X509v3CertificateBuilder certificate =
        startCertificate(
                X500Name.getInstance(issuer.getSubjectX500Principal().getEncoded()),
                createName(commonName),
                keys.getPublic(),
                expiry)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getPublicKey()));
    if (!hosts.isEmpty()) {
      certificate.addExtension(
          Extension.subjectAlternativeName,
          false,
          new GeneralNames(
              hosts.stream()
                  .map(CertificateAuthority::createHostName)
                  .toArray(GeneralName[]::new)));
    }
    return new Identity(signCertificate(certificate, identity.privateKey()), keys.getPrivate());
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Name issuer, X500Name subject, PublicKey key, Instant expiry)
      throws IOException, GeneralSecurityException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()),
            Date.from(VALIDITY_START),
            Date.from(expiry),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509Certificate signCertificate(
      X509v3CertificateBuilder certificate, PrivateKey key) throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(
              certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    } catch (OperatorCreationException exception) {
      throw new GeneralSecurityException(exception);
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X500Name createName(String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
  }

  private static GeneralName createHostName(String host) {
    boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }
}
