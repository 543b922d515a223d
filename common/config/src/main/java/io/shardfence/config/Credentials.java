package io.shardfence.config;

import io.shardfence.protocol.Users;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** The files of a cluster's credentials directory. Each is read on demand, so a machine needs only those it uses. */
public record Credentials(Path directory) {
    public static final String CA_CERTIFICATE = "ca.crt";
    public static final String NODE_CERTIFICATE = "node.crt";
    public static final String NODE_KEY = Users.NODE_KEY;
    public static final String CLIENT_CERTIFICATE = "client.crt";
    public static final String CLIENT_KEY = Users.CLIENT_KEY;
    public static final String OPERATOR_TOKEN = Users.OPERATOR_TOKEN;
    public static final String READ_ONLY_TOKEN = Users.READ_ONLY_TOKEN;
    public static final String RESP_PASSWORD = Users.RESP_PASSWORD;

    /** A user's password, which clients prefer to the tokens and to {@link #CLIENT_KEY}. */
    public static final String USER_PASSWORD = "user.password";
    /** Takes precedence over {@link #USER_PASSWORD}. */
    public static final String PASSWORD_VARIABLE = "SHARDFENCE_PASSWORD";

    /** The subject of the node certificate. A peer with any other subject may connect only as a client. */
    public static final String NODE_SUBJECT = "CN=shardfence-node";

    private static final int MIN_SECRET_LENGTH = 16;
    private static final ThreadLocal<String> THREAD_PASSWORD = new ThreadLocal<>();

    /** Makes the clients that {@code task} creates on this thread use {@code password}. A node runs commands for its HTTP callers so. */
    public static <T> T runWithPassword(String password, Supplier<T> task) {
        THREAD_PASSWORD.set(password);
        try {
            return task.get();
        } finally {
            THREAD_PASSWORD.remove();
        }
    }

    /** Returns the password that this thread or the environment names. Unlike that of {@link #USER_PASSWORD}, it never changes. */
    public static Optional<String> findProcessPassword() {
        return Optional.ofNullable(THREAD_PASSWORD.get())
                .or(() -> Optional.ofNullable(System.getenv(PASSWORD_VARIABLE))
                        .map(password -> checkPassword(PASSWORD_VARIABLE, password)));
    }

    /** Returns {@code password} without surrounding whitespace. {@code source} names it in an error. */
    public static String checkPassword(String source, String password) {
        return checkToken(source, checkSecret(source, password));
    }

    public Optional<String> findUserPassword() {
        // An unreadable file must not make the client fall back to another identity.
        return Files.exists(directory.resolve(USER_PASSWORD))
                ? Optional.of(readToken(USER_PASSWORD))
                : Optional.empty();
    }

    /** Returns the path of one of the named files, after checking that it is readable. */
    public Path getFile(String name) {
        Path path = directory.resolve(name);
        if (!Files.isReadable(path)) {
            throw new ConfigException("credential file " + path + " is missing or unreadable; copy it from the"
                    + " directory that `shardfence init` wrote");
        }
        return path;
    }

    /** For a client that has no password. Unless the file {@code name} is readable, the error names {@code usualName} and the alternatives. */
    public void requireToken(String name, String usualName) {
        if (!hasFile(name)) {
            throw new ConfigException("credential file " + directory.resolve(usualName)
                    + " is missing or unreadable; put the password of a user into " + USER_PASSWORD
                    + " beside it, or into " + PASSWORD_VARIABLE);
        }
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

    /** Returns the first certificate of the file. */
    public X509Certificate readCertificate(String name) {
        return readCertificates(name).get(0);
    }

    public List<X509Certificate> readCertificates(String name) {
        Path path = getFile(name);
        try (InputStream input = Files.newInputStream(path)) {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw new ConfigException(path + " holds no certificate");
            }
            return certificates;
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigException("cannot read certificate " + path + ": " + e.getMessage(), e);
        }
    }

    /** Returns a context for HTTPS and RESP clients that accepts any node of this cluster, at any address. */
    public SSLContext createClientSslContext() {
        try {
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(null, new TrustManager[] {ClusterTrustManager.create(readCertificates(CA_CERTIFICATE))}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new ConfigException("cannot set up TLS from " + directory + ": " + e.getMessage(), e);
        }
    }

    private String readToken(String name) {
        return checkToken(directory.resolve(name).toString(), readSecret(name));
    }

    private String readSecret(String name) {
        Path path = getFile(name);
        try {
            return checkSecret(path.toString(), Files.readString(path));
        } catch (IOException e) {
            throw new ConfigException("cannot read " + path + " as UTF-8 text: " + e, e);
        }
    }

    /** No request could present any other token, because it travels in an HTTP header. */
    private static String checkToken(String source, String token) {
        for (int index = 0; index < token.length(); index++) {
            if (token.charAt(index) < ' ' || token.charAt(index) > '~') {
                throw new ConfigException(
                        source + " must hold one line of printable ASCII, but character " + (index + 1) + " is not");
            }
        }
        return token;
    }

    private static String checkSecret(String source, String text) {
        String secret = text.replace("\uFEFF", "").strip();
        if (secret.length() < MIN_SECRET_LENGTH) {
            throw new ConfigException(source + " must hold at least " + MIN_SECRET_LENGTH + " characters");
        }
        return secret;
    }
}
