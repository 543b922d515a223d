package io.shardfence.transport;

import io.netty.handler.ssl.ResumableX509ExtendedTrustManager;
import io.shardfence.config.ClusterTrustManager;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509TrustManager;

/**
 * Validates each distinct peer certificate once, and afterwards checks only its validity period. A node meets the same
 * certificate in hundreds of handshakes at once, and the JDK's path validation costs more than the rest of a handshake.
 * The handshake still proves that the peer holds the certificate's key.
 */
final class CachingTrustManager extends ClusterTrustManager implements ResumableX509ExtendedTrustManager {
    private static final int MAX_CACHED_CERTIFICATES = 64;

    private final Map<Presentation, X509Certificate> validated = new ConcurrentHashMap<>();

    CachingTrustManager(X509TrustManager delegate) {
        super(delegate);
    }

    static CachingTrustManager createForAuthorities(List<X509Certificate> caCertificates) {
        return new CachingTrustManager(ClusterTrustManager.create(caCertificates));
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkTrusted(chain[0], true, () -> super.checkClientTrusted(chain, authType));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkTrusted(chain[0], false, () -> super.checkServerTrusted(chain, authType));
    }

    /** A resumed session skips the other checks, and its ticket can outlive the certificate. */
    @Override
    public void resumeClientTrusted(X509Certificate[] chain, SSLEngine engine) throws CertificateException {
        chain[0].checkValidity();
    }

    @Override
    public void resumeServerTrusted(X509Certificate[] chain, SSLEngine engine) throws CertificateException {
        chain[0].checkValidity();
    }

    private void checkTrusted(X509Certificate certificate, boolean asClient, Validation validation)
            throws CertificateException {
        Presentation presentation = new Presentation(ByteBuffer.wrap(certificate.getEncoded()), asClient);
        X509Certificate known = validated.get(presentation);
        if (known != null) {
            known.checkValidity();
            return;
        }
        validation.validateChain();
        if (validated.size() < MAX_CACHED_CERTIFICATES) {
            validated.put(presentation, certificate);
        }
    }

    /** The role is part of the key, because a certificate may be valid for a client only. */
    private record Presentation(ByteBuffer encoding, boolean asClient) {}

    private interface Validation {
        void validateChain() throws CertificateException;
    }
}
