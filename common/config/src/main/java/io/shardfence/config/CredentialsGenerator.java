package io.shardfence.config;

import io.shardfence.protocol.Users;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Writes a cluster's credentials directory, with access for its owner only. */
public final class CredentialsGenerator {
    /** A name in the node certificate under which TLS clients can verify any node, also one that was added later. */
    public static final String NODE_DNS_NAME = "node.shardfence.internal";

    /** Beside the cluster file, so that copying the credentials directory to a node does not copy it. */
    public static final String CA_KEY = "ca.key";

    private static final String CLIENT_SUBJECT = "CN=shardfence-client";

    /** Keeps the certificate within the JDK's limit of 32 KiB for a handshake message. */
    private static final int MAX_CERTIFICATE_HOSTS = 100;

    private CredentialsGenerator() {}

    /** Creates the directory that {@code file} names, and the CA key. Neither may exist. */
    public static void createCredentials(ClusterFile file) {
        Path directory = getCredentials(file).directory();
        Path caKeyPath = file.path().resolveSibling(CA_KEY);
        for (Path path : List.of(directory, caKeyPath)) {
            if (Files.exists(path)) {
                throw new ConfigException(path + " already exists; credentials are never overwritten");
            }
        }
        try {
            DurableFiles.createDirectories(directory);
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
            CertificateAuthority authority = CertificateAuthority.create(file.clusterId());
            CertificateAuthority.PemPair root = authority.issueRootCertificate();
            DurableFiles.replaceSecretFile(caKeyPath, root.key());
            DurableFiles.replaceSecretFile(directory.resolve(Credentials.CA_CERTIFICATE), root.certificate());
            writeCertificates(file, authority);
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigException("cannot create credentials in " + directory + ": " + e, e);
        }
        for (String name :
                List.of(Credentials.OPERATOR_TOKEN, Credentials.READ_ONLY_TOKEN, Credentials.RESP_PASSWORD)) {
            DurableFiles.replaceSecretFile(directory.resolve(name), Users.generatePassword(new SecureRandom()) + "\n");
        }
    }

    /** Issues new node and client certificates under the same CA, for the hosts that {@code file} lists now. */
    public static void renewCertificates(ClusterFile file) {
        Credentials credentials = getCredentials(file);
        try {
            writeCertificates(file, CertificateAuthority.load(credentials, findCaKey(file)));
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigException("cannot renew the certificates in " + credentials.directory() + ": " + e, e);
        }
    }

    /** Adds a new CA to ca.crt, and replaces ca.key with its key. The earlier key is not needed, and may be lost. */
    public static void addAuthority(ClusterFile file) {
        Credentials credentials = getCredentials(file);
        try {
            CertificateAuthority.PemPair root =
                    CertificateAuthority.create(file.clusterId()).issueRootCertificate();
            writeAuthorities(credentials, credentials.readCertificates(Credentials.CA_CERTIFICATE), root.certificate());
            DurableFiles.replaceSecretFile(file.path().resolveSibling(CA_KEY), root.key());
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigException("cannot add a CA in " + credentials.directory() + ": " + e, e);
        }
    }

    /** Leaves only the CA of ca.key in ca.crt, provided that it has issued the node certificate. */
    public static void removeOldAuthorities(ClusterFile file) {
        Credentials credentials = getCredentials(file);
        try {
            CertificateAuthority authority = CertificateAuthority.load(credentials, findCaKey(file));
            if (!credentials
                    .readCertificate(Credentials.NODE_CERTIFICATE)
                    .getIssuerX500Principal()
                    .equals(authority.name())) {
                throw new ConfigException(credentials.getFile(Credentials.NODE_CERTIFICATE)
                        + " is from an old CA; run `init --renew-certificates` first");
            }
            List<X509Certificate> current = credentials.readCertificates(Credentials.CA_CERTIFICATE).stream()
                    .filter(certificate ->
                            certificate.getPublicKey().equals(authority.keys().getPublic()))
                    .toList();
            writeAuthorities(credentials, current, "");
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigException("cannot remove the old CAs in " + credentials.directory() + ": " + e, e);
        }
    }

    private static void writeAuthorities(Credentials credentials, List<X509Certificate> certificates, String addedPem)
            throws GeneralSecurityException, IOException {
        StringBuilder text = new StringBuilder();
        for (X509Certificate certificate : certificates) {
            text.append(CertificateAuthority.formatPem("CERTIFICATE", certificate.getEncoded()));
        }
        DurableFiles.replaceSecretFile(credentials.getFile(Credentials.CA_CERTIFICATE), text + addedPem);
    }

    /** Version 0.1.0 wrote the key into the credentials directory. */
    private static Path findCaKey(ClusterFile file) {
        Path path = file.path().resolveSibling(CA_KEY);
        return Stream.of(path, getCredentials(file).directory().resolve(CA_KEY))
                .filter(Files::isReadable)
                .findFirst()
                .orElseThrow(
                        () -> new ConfigException(
                                path
                                        + " is missing or unreadable; renew the certificates in the directory that `shardfence init` wrote"));
    }

    private static Credentials getCredentials(ClusterFile file) {
        Credentials credentials = file.getCredentials();
        if (credentials == null) {
            throw new ConfigException(file.path() + " has no credentials_directory");
        }
        return credentials;
    }

    private static void writeCertificates(ClusterFile file, CertificateAuthority authority)
            throws GeneralSecurityException, IOException {
        Path directory = getCredentials(file).directory();
        Stream<String> coordinatorsFirst = file.nodes().stream()
                .sorted(Comparator.comparing(NodeEntry::role))
                .map(NodeEntry::host);
        List<String> hosts = Stream.concat(
                        Stream.of(NODE_DNS_NAME), coordinatorsFirst.distinct().limit(MAX_CERTIFICATE_HOSTS))
                .toList();
        writePair(
                directory,
                Credentials.NODE_CERTIFICATE,
                Credentials.NODE_KEY,
                authority.issueCertificate(Credentials.NODE_SUBJECT, hosts));
        writePair(
                directory,
                Credentials.CLIENT_CERTIFICATE,
                Credentials.CLIENT_KEY,
                authority.issueCertificate(CLIENT_SUBJECT, List.of()));
    }

    private static void writePair(
            Path directory, String certificateName, String keyName, CertificateAuthority.PemPair pair) {
        DurableFiles.replaceSecretFile(directory.resolve(keyName), pair.key());
        DurableFiles.replaceSecretFile(directory.resolve(certificateName), pair.certificate());
    }
}
