package io.regionstore.security;

import io.netty.util.NetUtil;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.rpc.Credential;
import java.net.InetAddress;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x500.style.IETFUtils;

/** Reads the names in a certificate. */
public final class CertificateNames {
  private CertificateNames() {}

  /**
   * Returns the holder of {@code certificate}, which a handshake has verified. A server is {@link
   * CallerIdentity#SELF}.
   */
  public static CallerIdentity identifyPeer(Credential credential, X509Certificate certificate) {
    return credential.isServerCertificate(certificate)
        ? CallerIdentity.SELF
        : new CallerIdentity(
            getCommonName(certificate), certificate.getNotAfter().toInstant().toEpochMilli());
  }

  /** Returns the subject's common name. Empty unless it has exactly one. */
  static String getCommonName(X509Certificate certificate) {
    RDN[] names =
        X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded())
            .getRDNs(BCStyle.CN);
    return names.length == 1 ? IETFUtils.valueToString(names[0].getFirst().getValue()) : "";
  }

  /** Returns whether {@code host} is one of the subject's alternative names. */
  public static boolean hasHost(X509Certificate certificate, String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    String expectedName = literal == null ? host : literal.getHostAddress();
    return listHosts(certificate).stream().anyMatch(expectedName::equalsIgnoreCase);
  }

  /** Returns the subject's alternative names, or none if they are malformed. */
  static List<String> listHosts(X509Certificate certificate) {
    try {
      Collection<List<?>> names = certificate.getSubjectAlternativeNames();
      return names == null
          ? List.of()
          : names.stream().map(name -> String.valueOf(name.get(1))).toList();
    } catch (CertificateParsingException malformed) {
      return List.of();
    }
  }
}
