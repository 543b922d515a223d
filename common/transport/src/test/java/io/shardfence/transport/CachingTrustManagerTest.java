package io.shardfence.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.ResumableX509ExtendedTrustManager;
import io.shardfence.config.Credentials;
import java.io.ByteArrayInputStream;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Test;

class CachingTrustManagerTest extends PeerFixture {
    private int validationCount;

    private final CachingTrustManager manager = new CachingTrustManager(new X509TrustManager() {
        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType) {
            validationCount++;
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            throw new CertificateException("valid for a client only");
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    });

    @Test
    void validatesEachCertificateOnceForEachRoleAndNeverCachesARefusal() throws Exception {
        Credentials credentials = createCluster("cluster", true).getCredentials();
        X509Certificate[] client = {credentials.readCertificate(Credentials.CLIENT_CERTIFICATE)};
        X509Certificate[] node = {credentials.readCertificate(Credentials.NODE_CERTIFICATE)};

        for (int round = 0; round < 3; round++) {
            manager.checkClientTrusted(client, "EC");
            manager.checkClientTrusted(node, "EC");
            assertThatThrownBy(() -> manager.checkServerTrusted(client, "EC")).isInstanceOf(CertificateException.class);
        }

        assertThat(validationCount).isEqualTo(2);
    }

    @Test
    void sessionOfAnExpiredCertificateIsNotResumed() throws Exception {
        X509Certificate valid =
                createCluster("cluster", true).getCredentials().readCertificate(Credentials.NODE_CERTIFICATE);
        // Moves both ends of the validity period, which are the only UTCTime fields, to the year 2000.
        String encoding = new String(valid.getEncoded(), ISO_8859_1).replaceAll("\\d{12}Z", "000101000000Z");
        X509Certificate[] expired = {
            (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(encoding.getBytes(ISO_8859_1)))
        };
        ResumableX509ExtendedTrustManager resumable = manager;

        resumable.resumeClientTrusted(new X509Certificate[] {valid}, null);
        assertThatThrownBy(() -> resumable.resumeClientTrusted(expired, null))
                .isInstanceOf(CertificateExpiredException.class);
        assertThatThrownBy(() -> resumable.resumeServerTrusted(expired, null))
                .isInstanceOf(CertificateExpiredException.class);
    }
}
