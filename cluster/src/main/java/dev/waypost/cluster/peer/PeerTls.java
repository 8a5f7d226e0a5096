package dev.waypost.cluster.peer;

import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyStore;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.ECParameterSpec;
import java.security.spec.ECPoint;
import java.security.spec.ECPrivateKeySpec;
import java.security.spec.ECPublicKeySpec;
import java.time.Instant;
import java.util.Date;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/// Mutual TLS between nodes. Every node derives the same P-256 key from the join secret and trusts
/// only that key, so there are no certificates to issue or renew, and no clock or host name is
/// involved.
public record PeerTls(KeyManager keyManager, TrustManager trustManager) {
  private static final String CURVE = "secp256r1";

  public static PeerTls of(JoinSecret secret) {
    try {
      KeyPair keys = deriveKeys(secret);
      char[] noPassword = {};
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      store.setKeyEntry(
          "peer", keys.getPrivate(), noPassword, new X509Certificate[] {selfSigned(keys)});
      KeyManagerFactory managers = KeyManagerFactory.getInstance("SunX509");
      managers.init(store, noPassword);
      return new PeerTls(managers.getKeyManagers()[0], new PinnedKey(keys.getPublic()));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot derive the peer certificate", e);
    }
  }

  /// FIPS 186-5, A.2.1: 64 extra bits make the bias of the reduction negligible.
  private static KeyPair deriveKeys(JoinSecret secret) throws GeneralSecurityException {
    AlgorithmParameters named = AlgorithmParameters.getInstance("EC");
    named.init(new ECGenParameterSpec(CURVE));
    ECParameterSpec curve = named.getParameterSpec(ECParameterSpec.class);
    BigInteger scalar =
        new BigInteger(1, secret.derive("peer key", 40))
            .mod(curve.getOrder().subtract(BigInteger.ONE))
            .add(BigInteger.ONE);
    var product = CustomNamedCurves.getByName(CURVE).getG().multiply(scalar).normalize();
    var point =
        new ECPoint(
            product.getAffineXCoord().toBigInteger(), product.getAffineYCoord().toBigInteger());
    KeyFactory factory = KeyFactory.getInstance("EC");
    return new KeyPair(
        factory.generatePublic(new ECPublicKeySpec(point, curve)),
        factory.generatePrivate(new ECPrivateKeySpec(scalar, curve)));
  }

  private static X509Certificate selfSigned(KeyPair keys)
      throws CertificateException, OperatorCreationException {
    X500Principal name = new X500Principal("CN=waypost");
    var builder =
        new JcaX509v3CertificateBuilder(
            name,
            BigInteger.ONE,
            Date.from(Instant.EPOCH),
            Date.from(Instant.parse("9999-12-31T23:59:59Z")),
            name,
            keys.getPublic());
    return new JcaX509CertificateConverter()
        .getCertificate(
            builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
  }

  /// Accepts a peer that proved, in the handshake, that it holds one particular key.
  private static final class PinnedKey extends X509ExtendedTrustManager {
    private final PublicKey key;

    PinnedKey(PublicKey key) {
      this.key = key;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      if (chain.length == 0 || !key.equals(chain[0].getPublicKey())) {
        throw new CertificateException("the other side has a different join secret");
      }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
        throws CertificateException {
      checkClientTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
        throws CertificateException {
      checkClientTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      checkClientTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
        throws CertificateException {
      checkClientTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
        throws CertificateException {
      checkClientTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
