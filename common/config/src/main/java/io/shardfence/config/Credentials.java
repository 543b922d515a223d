package io.shardfence.config;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** The files of a cluster's credentials directory. Each is read on demand, so a machine needs only those it uses. */
public record Credentials(Path directory) {
    public static final String CA_CERTIFICATE = "ca.crt";
    public static final String NODE_CERTIFICATE = "node.crt";
    public static final String NODE_KEY = "node.key";
    public static final String CLIENT_CERTIFICATE = "client.crt";
    public static final String CLIENT_KEY = "client.key";
    public static final String OPERATOR_TOKEN = "operator.token";
    public static final String READ_ONLY_TOKEN = "read-only.token";
    public static final String RESP_PASSWORD = "resp.password";

    /** The subject of the node certificate. A peer with any other subject may connect only as a client. */
    public static final String NODE_SUBJECT = "CN=shardfence-node";

    private static final int MIN_SECRET_LENGTH = 16;

    /** Returns the path of one of the named files, after checking that it is readable. */
    public Path getFile(String name) {
        Path path = directory.resolve(name);
        if (!Files.isReadable(path)) {
            throw new ConfigException("credential file " + path + " is missing or unreadable; copy it from the"
                    + " directory that `shardfence init` wrote");
        }
        return path;
    }

    public boolean hasFile(String name) {
        return Files.isReadable(directory.resolve(name));
    }

    public String readOperatorToken() {
        return readToken(OPERATOR_TOKEN);
    }

    public String readReadOnlyToken() {
        return readToken(READ_ONLY_TOKEN);
    }

    public String readRespPassword() {
        return readSecret(RESP_PASSWORD);
    }

    public X509Certificate readCertificate(String name) {
        Path path = getFile(name);
        try (InputStream input = Files.newInputStream(path)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigException("cannot read certificate " + path + ": " + e.getMessage(), e);
        }
    }

    /** Returns a context for HTTPS and RESP clients that accepts any node of this cluster, at any address. */
    public SSLContext createClientSslContext() {
        try {
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(null, new TrustManager[] {ClusterTrustManager.create(readCertificate(CA_CERTIFICATE))}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new ConfigException("cannot set up TLS from " + directory + ": " + e.getMessage(), e);
        }
    }

    /** No request could present any other token, because it travels in an HTTP header. */
    private String readToken(String name) {
        String token = readSecret(name);
        for (int index = 0; index < token.length(); index++) {
            if (token.charAt(index) < ' ' || token.charAt(index) > '~') {
                throw new ConfigException(directory.resolve(name)
                        + " must hold one line of printable ASCII, but character " + (index + 1) + " is not");
            }
        }
        return token;
    }

    private String readSecret(String name) {
        Path path = getFile(name);
        try {
            String secret = Files.readString(path).replace("\uFEFF", "").strip();
            if (secret.length() < MIN_SECRET_LENGTH) {
                throw new ConfigException(path + " must hold at least " + MIN_SECRET_LENGTH + " characters");
            }
            return secret;
        } catch (IOException e) {
            throw new ConfigException("cannot read " + path + " as UTF-8 text: " + e, e);
        }
    }
}
